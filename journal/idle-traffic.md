# An idle cluster is quiet

**Decision.** A shard with nothing to do stops its Raft heartbeats. A reader pings a node only when it has been silent for four times
as long as is usual for it, and at least every ten seconds. Workers beat slowly while no task has work. Retention looks at a shard only
if it has changed, or something on it may have expired. An idle cluster of 48 nodes went from 11,700 TCP segments a second to 1,800.

## The problem

On small machines a packet costs about 50 µs at each end, and a large cluster's machines were full of them. Part of that did not follow the
load at all. `bench/idle.py` counts segments by connection, in a network namespace of its own. Each cluster has as many shards and workers
as nodes, and runs `billing` with no input. One run each: 10 s of `1cbf7d5`, and 60 s of this change.

| 48 nodes, between | what for, before | segments/s before | after |
| --- | --- | --- | --- |
| two nodes | Raft heartbeats, 20 a second for each follower; retention's entry each second | 6,120 | 355 |
| a worker and a node | pings: each ledger to each shard every 2 s, each join to its own three times a second | 3,390 | 720 |
| a worker and the controller's node | beats, 10 a second | 1,590 | 306 |
| a node and the controller's node | beats, 2 a second; pings by the catalog's readers; the control shard's heartbeats | 1,156 | 448 |
| all | | 11,705 | 1,806 |
| all, with 3 nodes | | 550 | 176 |

With five replicas of the control shard and fewer ledgers, which came next, the totals were 1,595 and 175.

The middle column is from the code, and agrees with the counts. The rows are read a moment before and after the total, so they add up to more.
A third of all segments are bare acknowledgements, since an answer is followed by silence. The janitor and the catalog sent nothing
worth counting: they already work only after a change.

## Shards

Something must be sent every second or so if a frozen leader is to be replaced within seconds with no client's help. A Kafka client gives none,
because it waits at the frozen node until its request times out. Only the last of these was built.

1. **Merge the heartbeats of a pair of nodes.** They were merged already. In a large cluster a pair shares about one shard.
2. **Quiesce, and let the controller say which nodes are silent,** much as CockroachDB does. It adds no packet. But the log would need the
   controller for its elections, and the controller's node is the one that must do less.
3. **Slow heartbeats to all followers.** The simplest, at about twice the packets of the next.
4. **Quiesce, with one follower as the watcher** (`node/src/replica/leadership/quiescence.rs`). It gets a keepalive each second, and the other follower one in ten.
   With five replicas, two watch. A follower that misses two, or that a client calls on, wakes the whole group, and the usual timers decide.

The control shard never quiesces. It is idle while all others are busy, and the controller must still be replaced at once. Nor does a group with a
replica that is silent, behind or halted, or one whose preferred leader does not lead.

## Readers

A reader pinged a quiet leader three times a second, because a frozen one cannot say that it has been replaced. A reader of every shard could
[rely on the heir to say so](a-starved-crowd.md), and pinged every 2 s. Now every reader can: it keeps a connection to each replica of the shards that it
reads. That leaves pings one purpose, which is to find a broken path, and one rule (`client/keepalive.rs`). A busy link is pinged after 120 ms of silence,
and one that trickles is not pinged at all, which also spares a loaded cluster its pings.

## Workers and retention

A worker says in its beat that it has been idle for 3 s. Once all say so, beats slow from 100 ms to 500 ms apart. The first that has work speeds all up again.
A pace for each worker was not built: a worker is given up only when another's beat shows that the controller can hear, so slow neighbours would delay that.

Retention made two queries a second on each shard, each a Raft entry, which alone would have kept it awake. An unchanged shard is now looked at after a
thirty-second of its shortest limit on age, and every 55 s at least. That look also logs the shard's uptime. So a change of leader on an idle
shard loses up to 55 s of uptime, and records live that much longer. They never live shorter. Digests were compared only after a change already.

Under load, a shuffle's receiver trimmed a sixteenth of all shards each second, however little it had read. Now it visits one for each thousand records that
its thread has processed, between four and that sixteenth. So with 320 shards, a light shuffle's events are trimmed up to 80 s late, where it was 16 s.

## What it costs

Nothing on a shard that had an entry in the last 1.5 s. The bounds below are those of `tests/simulator/quiescence.rs`, or follow from the constants.

| on an idle cluster | before | now |
| --- | --- | --- |
| a leader is killed | at once | the same: under 100 ms |
| a leader freezes or loses power, and nobody comes, or only Kafka clients that are connected to it | 0.2 to 0.3 s | 1.2 to 2.4 s |
| the same, and a task writes, or a Kafka client asks another node for metadata | about 0.35 s | under 0.8 s |
| only the path from one reader to a node breaks | 0.5 s, or 2.2 s for a ledger | up to 10.2 s |
| a worker freezes, while all are idle or up to 2 s after input resumes | 0.35 s | up to about 1 s |

## What failed

The first version sent 3,525 segments a second, because every group woke each 5 s. We blamed skipped ticks on a busy machine, and gave
keepalives more slack, which changed nothing. A node gave up a connection on which it had written and then heard nothing, and the answer to a keepalive
is just that. Now answers do not count. The simulator has no such connections, so only counting real segments showed it.

A follower that has halted has a complete log, so its leader went quiescent. A test of halts noticed. Such a follower now keeps its group awake.
