# Leaders that kept changing on a starved machine

## The problem

[Audit run 503](audit.md#run-503-on-a4aeac5) was not seen whole for 90 s, and its shards kept changing leaders. We suspected two things. The lead went back to the
preferred replica after 1.5 s, however often that had just lost it. And the [election's wait](timeouts.md) grew only after terms of under a second.

Both were true. **Neither was why the run failed.** That took real processes to find.

## On real processes

Run 503 was kept to one core with `taskset`, checker and proxy included. The machine was busy too. The proxy got 8% of the core, so everything between the nodes
came late, by up to seconds. On two cores the run was right. On one it failed as before, four times in four.

We fixed both suspects, and it failed three times in three. In one of those, no leader changed for 45 s. So we logged what the checker was told, and found more.

1. **`status` called every node down.** It meant to wait 800 ms. But a new session hangs up after 320 ms of silence, and connecting, greeting and asking all had to fit in
   that. Now its questions linger. A node has three times as long as a majority took, and 1.7 s at most. One frozen node costs about what it did.
2. **Slow nodes could not connect.** A restarted node took 50 s to hear from its peers. The logs do not say why, but the code had two ways. A connection was given up after
   1.5 s without an answer, greeting and all. And if two nodes dialled each other and a greeting took over 300 ms, each closed the connection that the other had just adopted.
   In a test whose greetings take two seconds, no cluster formed in 120 s. Now a connection that has reached the peer's machine has 5 s. One that has not is given up as
   soon as before, so the end of a partition is found as quickly.
3. **The same 1.5 s overruled the election's wait**, since a closed connection counts as a death. It now grows with that wait. We found this by reading, and no test pins it.

| build | runs that were right | new leaders up to the rolling restart | whole run |
| --- | --- | --- | --- |
| before | 0 of 4 | | |
| both suspects fixed | 0 of 3 | | |
| only `status` fixed | 3 of 3 | 302, 326, 444 | 1,228 to 1,362 s |
| all but 2 | 2 of 3 | 275, 338 | 1,260 and 1,400 s |
| all | 3 of 3 | 217, 248, 282 | 854 to 929 s |

The counts include the leaders that the run's own faults and new shards call for, and longer runs have more of those. The machine's load was between 40 and 100, and not the same
for each row. So the last two columns are a hint, and no more. A cluster whose round trips take over half a second is still called down by a fresh `status`.

## In the simulator

`crates/sim/tests/simulator/stalls.rs` has scenarios like these. The figures are from a scratch version: 90 s each, one seed, an append every 50 ms.

| | new leaders before | after | mean wait of an append before | after |
| --- | --- | --- | --- | --- |
| The preferred replica stalls for 700 ms once it has led for 1.5 s | 53 | 12 | 25 ms | 14 ms |
| The same after 200 ms | 18 | 12 | 242 ms | 14 ms |
| Its disk crawls once it has led for a second | 58 | 11 | 32 ms | 14 ms |
| The network stalls for 200 to 900 ms, about every 2 s | 39 | 12 | 99 ms | 77 ms |
| The same about every 6 s | 24 | 14 | 33 ms | 33 ms |
| Each of five nodes stalls so, by itself, about every 2 s | 15 | 12 | 67 ms | **116 ms** |
| The same about every 6 s | 21 | 18 | 21 ms | **24 ms** |
| Every disk job takes up to 600 ms | 7 | 7 | 1,451 ms | 1,451 ms |

The last three rows are no gain, and one is a loss. Where a majority often stalls by chance, the group grows patient, and then also sits out stalls of the leader alone.

Failovers took exactly as long before and after, eight times in a row: 20 ms after a kill, 210 to 270 ms after a power cut, a pause or a cut, and 100 to 110 ms for a
planned stop. A restarted node still has its lead back after 1.5 s. One that is paused again and again waits up to 32 s, and so does `tagline wait`.

### When to wait longer

1. **After any term of under 10 s.** Then three real failures in a row slow the fourth failover.
2. **By the longest recent silence**, as the controller does. Then one stall slows every failover for a while.
3. **After a false alarm**: a replica gives up its leader, or a leader its followers, and hears from them again in the same term. That election could have done no good.
   A leader that fails alone is replaced first, so it never counts. And calm now means that a shorter wait would have done, or the wait would shrink until the next alarm.

Only the third was built (`node/src/replica/leadership/election_timeout.rs`).

### When to hand back

1. **After a longer spell of keeping up.** A busy follower may never manage half a minute without a slip, and `tagline wait` would never return.
2. **After a time that doubles with each loss**, and then the usual 1.5 s. It has an end. This was built, and is now part of a node's [health](sick-nodes.md).

A handover that times out is not counted as a loss. Under heavy load that could hold up a planned restart.

## A silent snapshot connection

Snapshots go one way over a second connection, and nothing answered them there. The node heard its peer on the first connection, and was content. With a proxy that
silences that one connection, a wiped replica had not caught up after 120 s. On a real network TCP would give up after about a quarter of an hour.

`TCP_USER_TIMEOUT` would not see past a proxy. A beat would keep idle connections busy. So whatever comes in bulk now gets a receipt, even a part of a long message, and a
connection that is written to and silent for 5 s is dialled afresh. That raised the format to 14.

## Seed 16756 stays

[That reader](audit.md#seed-16756) had a window of 200 bytes, and got one delivery for each round trip. A window is the most that may be on its way, so that is all that it
asked for. To send more would break its limit, and to put a floor under windows would only take the case out of the simulator. The smallest window that Tagline itself uses is
64 KiB. Nothing was changed, and such a seed can still come up.
