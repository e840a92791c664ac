# Ordering shards without a sequencer

## The problem

A click makes three durable appends in a row: its ingest, the join's marker and the ledger's marker. The target is a
median of 20 ms for all three, on machines with round trips of 2 to 2.5 ms. The log must also be totally ordered over many
shards. The textbook way (Scalog, Boki) has a sequencer replicate *cuts* of the shards' lengths, and every read waits
for one. Before building anything we wanted to know whether that fits.

What the machines cost (shared and noisy, so read as magnitudes):

| | one 32-core machine | small networked machines |
| --- | --- | --- |
| round trip | loopback | 2 to 2.5 ms |
| fdatasync of 4 KiB, growing file | 0.44 ms | 1.2 to 2.7 ms |
| the same, file written before and reused | 0.15 ms | 0.3 ms |
| 1 MiB synced writes, growing / reused | 227 / 705 MB/s | 150-290 / about 1,000 MB/s |
| CPU for a small network message | | about 50 µs, at each end |

## The options

[`ordering-model/`](ordering-model) is a few hundred lines of Go that run only that path, over real sockets and fsyncs, with
no elections, recovery or payloads. Run one process for each `-id`; the header of `main.go` lists them. On 60 machines
(8 shards of 3 replicas, 32 workers, 20,000 clicks a second), from click to result:

| how shards are ordered | p50, 3 runs | p99, 3 runs | p50 when marking on a 10 ms timer | over 150 ms when one leader freezes 300 ms in every 5 s |
| --- | --- | --- | --- | --- |
| `cuts`: a sequencer's cut on every read | 29.7-32.9 ms | 46-62 ms | 44.1 ms | 0.9% |
| `lazy-cuts`: cuts only on the shuffle | 19.4-20.7 | 34-56 | 28.2 | 0.9% |
| `clock`: shards stamp positions; the shuffle waits for all frontiers | 19.5-23.9 | 34-49 | 29.2 | 3.5% |
| **`ahead`: shards stamp positions; the shuffle runs ahead** | **12.1-15.8** | **24-43** | 22.0 | 0.8% |

The last two columns are one run each. On one machine, with 12 replicas, cuts gave 13 ms and running ahead 6 ms.

## The choice

Shards stamp their own records with a hybrid logical time, and `(stamp, shard)` is the position. A reader that needs the
order merges shards up to their frontiers; one that does not reads ahead. The textbook design misses the target before
doing any work, and so does any fixed 10 ms timer. `clock` shows the price of ordered reads: one frozen leader stalls
everybody, four times as many clicks as otherwise.

What is given up: two unrelated appends on different shards need not be in wall-clock order.

## What changed while building it

**A tag names its anchor.** The first design had a shard join a tag by committing a record on *every* shard that already
wrote it. But a reader has to start somewhere, and if all readers start at the same shard, that one is enough. So the anchor is
12 bits of the tag, a join is two commits whatever the number of shards, and reader and writer cannot disagree about where to look.
One more bit marks tags that nobody may join, which is how a Kafka partition keeps its offsets dense.

**An ahead reader asks every shard for all of its shared tags**, joined or not. Asking only for the joined ones loses
data. A shard joins tag B, writes it at stamp 1010, and writes A at 1020; the reader gets A before the news of B has come from
B's anchor, and its cursor on that shard is already past 1010.

**Followers do not relay a leader's frontier.** They announce only the last stamp that they have applied, which needs no
argument at all. An ordered read from followers has the stamp raised through the log instead. Only replays use those.

Measured on the product with `tagline bench log`, at light load on a busy machine: a tag on one shard is delivered in 1.14 ms
at the median, and an ordered read over three shards in 1.28 ms. The difference is one nudge, answered from the leader's ceiling
without a disk.
