# Marking on output, against a timer

A click passes two markers, so a timer of 10 ms should cost it about 10 ms in the median. The hope for the timer was fewer, larger
markers, and so less CPU. Both are in the product: the timer is `--param marker-interval=10ms`.

`tagline bench billing` on a quiet 32-core machine, at `8d79f51`: 10 s at 2,000,000 events/s and 6 s at 500,000, one run each.

| events/s | marking | p50 ms | p99 ms | cores: log + workers | bytes to disk an event |
| --- | --- | --- | --- | --- | --- |
| 500,000 | **on output** | 6.7, and 7.0 again | 12.8, 12.9 | 3.84 + 2.57 | 496 |
| 500,000 | every 10 ms | 13.1 | 25.7 | 3.64 + 2.54 | 472 |
| 2,000,000 | **on output** | 14.8 | 27.9 | 4.19 + 5.33 | 290 |
| 2,000,000 | every 10 ms | 22.5 | 36.4 | 4.02 + 5.26 | 292 |

The timer adds 6 to 8 ms and saves a quarter of a core, which is within the noise. With at most two markers in flight, marking on
output already batches as much as the load calls for. It stays the default.

That limit was raced too, at 2,000,000 and 500,000 events/s: p50 18.2 and 7.6 ms with one, 14.8 and 6.7 with two, 17.2 and 7.1 with four.
One run each cannot tell those apart with any confidence, so it stays at two.

## On separate machines

Where packets are the cost, a timer might have paid. 2,000,000 events/s on 56 machines, at `011589c` with [thrift](thrift.md); three runs
of 14 s each, in turn.

| marking | p50 ms | p99 ms | proposals a second on a shard | cores busy on a machine |
| --- | --- | --- | --- | --- |
| **on output** | 22.1, 16.3, 21.9 | 74, 54, 112 | 810 to 850 | 1.3 |
| every 10 ms | 26.1, 24.6, 23.8 | 65, 58, 59 | 730 to 750 | 1.2 |

It saves a tenth of the proposals, because most of them are the producers'. The timer's p99 is steadier, and its p50 is always over the
target. The two slow runs of marking on output are as slow as others in which [the judge's machine stalled](beside-the-leader.md).
