# What a takeover does to the tasks around it

## The problem

When a rack of 50 tasks is lost, the other workers restore them while they go on with their own. Charges that avoid the lost tasks must
keep a p99 under 150 ms. At 200,000 events/s they do, by a wide margin. At 2,000,000 *with standbys* they did not: 166 ms. That was a surprise,
since with standbys there is nothing to restore before the tasks run again. But 100 new standbys have to be built.

All runs are `tagline bench recovery --rate 2000000 --after 25s --standbys 1`, with a chaos soak running on the same machine.

## What was tried

| | bystanders' p99 | worst second's p99 of all charges |
| --- | --- | --- |
| as it was | 166 ms | 326 ms |
| standbys take their turns after running tasks | 187 ms, 20 ms | 455 ms, 324 ms |
| replays keep less on the way: 128 KiB for a standby and 1 MiB for a takeover, instead of 4 MiB | 22 ms | 377 ms |

The first guess was the worker's thread: a restoring standby takes a millisecond for each turn, and gets as many turns as anyone. Giving it
the last turn changed nothing that stood out from the noise, so it was not kept.

The second was the connection. A replay reads from a follower, but that node leads other shards, and a thread has one connection to each node.
Fourteen replays with 4 MiB each put 56 MiB in front of the next click. The smaller windows were kept, since that queue is real and a cold
restore of 80 MB is no slower for it (2.8 s against 3.1 s). One run does not prove that it was the cause.

## On a quiet machine

Three runs gave bystanders 27 to 54 ms. But that figure covers only the recovery, and the timeline showed where the slow seconds really were: 2 s *after* the
crash, when the new standbys of the lost tasks, and of those whose standbys were lost, are built. In that second the p50 of all charges was 56 to 112 ms, and once
the backlog took four seconds to clear, with a p99 of 1,974 ms. So the single run of 22 ms above proved little. The benchmark now also prints the
bystanders' worst second until the end.

The workers used 6.5 to 6.8 of their 7 cores in that second, and with two threads each its p50 was 13 to 29 ms. So the first guess had been right: the
thread, not the connection. We had given it up on two runs that shared the machine with a soak.

Now a standby that has not caught up takes one turn at a time, when nothing else is ready, and at least every 5 ms so that it cannot starve. Both sides of
this race are `a07cc8e`, with `Runner::is_building` returning false on one:

| the second in which standbys are built | p50 | p99 |
| --- | --- | --- |
| turns like any task | 100, 55, 37 ms | 213, 144, 134 ms |
| **spare time only** | 18, 18, 17 ms | 39, 64, 37 ms |

The workers' memory rose within that same second on both sides. A thread with no time to spare would take longer, which was not measured.

## Replays on their own connections

Reads from followers now have a second connection to each node, opened when needed (`client/transport.rs`). It was in both sides of that race, and alone it
cured nothing on loopback. It is for real networks, where seven takeovers with 1 MiB each would put 100 ms in front of a click at 70 MB/s. That gain is
by arithmetic; a test through slow proxies shows only that other answers pass a replay. What comes over it does not count as a sign of life, or a standby's
steady traffic could hide a live connection that had stuck.

The reverse was missed: pings went only over the live connection. A replay whose own connection fell silent waited until TCP gave up. A test with a proxy
that silences that one connection was still stuck after 120 s. Now that connection is pinged after a silent second, and after 4.5 s its replays go to
another replica. The live one is left alone. The second connection between two nodes, which carries snapshots, got [its own watch](flapping.md#a-silent-snapshot-connection) later.
