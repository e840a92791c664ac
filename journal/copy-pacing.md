# A node that copies a shard starts slowly, and backs off when commits slow down

The node that copies paces its own requests, for all its shards together. It starts at 19 MB/s and adds a fifth every 100 ms, up to 600 MB/s. When commit latency
is half again the usual and 10 ms more, on itself or on the node that it copies from, it drops by a third, and from then on rises by 5 MB/s at a time. On top of that it
may always copy twice as fast as the shard grows. The mending of damage is not paced.

## The problem

Copies ran at up to 600 MB/s from their first moment, and charges waited up to 1.5 s. On machines with a disk each, the slow seconds were
[the first of a drain](planned-moves.md#what-is-still-missed).

## Options

| | verdict |
| --- | --- |
| A lower fixed limit | [Tried before](planned-moves.md#the-race), at 100 and 150 MB/s. It is too much for one disk and too little for another, and under the shard's own rate a copy never ends. |
| Yielding to slow syncs, with no floor | Tried before. A slower copy must copy more, since the shard goes on, and a drain took two or three times as long. It also slowed the rewriting that frees segments, which this does not. |
| A floor that rises with time | It would end any copy, but a large one would stop yielding after a few minutes. Not built. |
| **Back off by latency, above a floor of twice the shard's growth** | Chosen. Each page says how many bytes the shard has ever saved. What is left to copy shrinks at least as fast as the shard grows. |

Latency is what a leader waits for a commit, and what a voter waits for its own sync, so a node that leads nothing has a signal too. The usual latency is learnt only while the
node neither copies nor serves a copy. Otherwise the harm would become the norm.

At first every copy was paced. A follower that had stalled for a moment then took so long to catch up that commits waited when the other one stalled, which
`tests/simulator/slow_clusters.rs` showed. So a replica that already votes copies its first 128 MiB of each snapshot unpaced. A new one does not.
The rate also rose only in periods in which a page came. So slices of megabytes kept it low, and in the simulator a replica did not catch up in 30 s.
Now it rises while a page is being paid off, too.

## What was checked

`node/src/catch_up_throttle.rs` is tested against a model of a disk with 150 MB/s to spare. It takes over 100 of them and keeps the queue under 60 ms, and with nothing to spare it still
outruns the shard. The simulator's random runs reach the backing off, and their copies finish. One run of `bench moves` at 200,000 events/s, with the data in memory,
added a node in 4.5 s and drained one in 6.2 s, with every answer right. **It has not been timed on real disks under full load,** so the figures in
[earlier-benchmarks.md](earlier-benchmarks.md#planned-changes) are from before it.

## What is left

- Copied slices still go through the write-ahead log, in front of markers, and not to a value log.
- A node that is neither the source nor the copier cannot ask for less, although it may share a disk or a switch with them.
- A large copy that its shard is waiting for is paced too. That can cost it about a second and a half.

The floor, the rates and the test of strain on this page were replaced when replicas began to [follow first](following-first.md).
