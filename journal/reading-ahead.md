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
0.8 cores. Reading ahead stays, for that and because a sick shard then delays only its own writers. This race has no network in it:
where a hop takes a millisecond, asking for a frontier should cost more.
