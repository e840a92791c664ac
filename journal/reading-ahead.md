# The ledger's shuffle: read ahead, against read in order

An ordered read waits for every shard's frontier; a read ahead takes each shard's slices as they come. The ledger needs no order
between its writers, so it can do either. The ordered variant is commit `147e039`, and the next commit removes it.

`tagline bench billing` on a quiet 32-core machine, with that one change to `8d79f51`: 10 s at 2,000,000 events/s and 6 s at 500,000,
one run each, back to back.

| events/s | read | p50 ms | p99 ms | worst second's p99 | cores: log + workers |
| --- | --- | --- | --- | --- | --- |
| 500,000 | **ahead** | 6.7 | 12.8 | 13.6 | 3.84 + 2.57 |
| 500,000 | ordered | 7.1 | 13.3 | 13.8 | 3.99 + 2.98 |
| 2,000,000 | **ahead** | 14.8 | 27.9 | 29.3 | 4.19 + 5.33 |
| 2,000,000 | ordered | 15.7 | 30.2 | 37.6 | 4.52 + 5.82 |

We expected order to cost milliseconds. On loopback, with three busy shards, it costs under one, which is within the noise, and 0.6 to
0.8 cores. Reading ahead stays, for that and because a sick shard then delays only its own writers.

## On separate machines

2,000,000 events/s on 56 machines with 56 shards, at `011589c` with [thrift](thrift.md). Three runs of 14 s each, in turn.

| read | p50 ms | p99 ms | TCP segments a second on a machine |
| --- | --- | --- | --- |
| **ahead** | 22.1, 16.3, 21.9 | 74, 54, 112 | 21,000 to 22,000 |
| ordered | 85.0, 85.0, 80.4 | 169, 148, 164 | 40,000 to 41,000 |

Here we had guessed one more round trip, and it is four times the latency. Each of 56 ledgers asks each of 56 shards for a frontier
whenever it has a slice in hand. That doubles the packets, which fills the machines, and then each ledger waits for the slowest of 56.
So order costs the square of the shards. It stays the default because it is the one without surprises, but a job on dozens of shards
should say `ahead` wherever it can.

## By default, where events are sorted

A sorter takes events by their senders' watermarks, whatever their order in the log. So a feed that has only sorted shuffles is read ahead without being asked. It stays the feed that it
was, with the same cursors and the same shape, so running jobs need no upgrade. This has not been timed by itself. Other shuffles keep the total order, which a `scan` or a `table_join` can tell from any other.
