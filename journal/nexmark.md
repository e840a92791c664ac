# Nexmark is raced under two loads, with Flink at its best for each

**Decision.** CPU is measured under a flood, and latency at a fixed rate, by one client that speaks only Kafka's protocol. One run cannot give both fairly.
On query 19, Flink took 64,000 events per core-second under a flood with checkpoints every 3 s, and 17,000 at 100,000 events/s with checkpoints every 30 ms. Tagline took 14,000 and 16,000.
So a single paced run would have shown a draw where Tagline was over four times dearer. [docs/benchmarks.md](earlier-benchmarks.md#sql) has the present figures.

## The problem

SQL had never been timed. Published Nexmark figures discard their output, and most generate their input in the process, so none of them pays for a replicated log. They give no latency either.

## The options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Whose generator? | Ours, with the distributions of the one in `nexmark/nexmark`. The suite that DuckDB judges takes its events too. | The `nexmark` crate: by our reading its times pass through `f32`, and query 3 matches none of its states. The suite's own, in Python, had no hot bidders, and is deleted. |
| What is an event's time? | Its number, in milliseconds. Answers do not depend on the rate, rankings have no ties, and a row's time names its cause. | The clock: a window of 10 s would close once in a short run. The price is that our windows are small, at 10,000 events. |
| How is a row timed? | By a column with its newest event's time, or its window's end | Probe events: each query would need its own. |
| And query 4's, an average of maxima? | It also counts its auctions, and the client knows which bid made that count. | `MAX(ts)`: its maximum is retracted at almost every update, which would change the query's cost. |
| How are answers compared? | By a sum of the hashes of the final rows | Keeping the rows: one query has millions. |
| What CPU counts? | All from the first measured event to the last output, after a warm-up that has drained | A fixed interval: a system that lags would be credited with events that it has not processed. |

## Tuning Flink

These are single runs on 8 cores, beside three other runs, on a busy host. Kafka and Flink had their files in memory. Under a flood of 3,000,000 events, in thousands of events per core-second:

| | q0 | q4 | q5 | q9 | q16 | q19 |
| --- | --- | --- | --- | --- | --- | --- |
| state on the heap, a checkpoint each second | 67 | 74 | 110 | 29 | 69 | 35 |
| **every 3 s** | 88 | 94 | 119 | 69 | 70 | 64 |
| and mini-batches of 2 s | | 72 | | 48 | 68 | 55 |
| and RocksDB too, as in Nexmark's own settings | | 36 | | 18 | | |
| Tagline, before any work on SQL's speed | 136 | 59 | 77 | 21 | 25 | 14 |

Checkpoints every 10 s, and runs three times as long, did not finish in the time that we had. Both would probably favour Flink. Splitting distinct aggregates and compressing Flink's output were not tried.

At 100,000 events/s, with state on the heap and its changelog, p50 / p99 in milliseconds:

| checkpoints, collector | q0 | q5 | q16 | q19 |
| --- | --- | --- | --- | --- |
| 100 ms, G1 | 77 / 160 | 101 / 170 | 170 / 662 | 96 / 161 |
| 30 ms, G1 | 866 / 2,134 | 121 / 230 | 71 / 160 | 72 / 159 |
| **30 ms, ZGC** | 33 / 55 | 68 / 104 | 66 / 106 | 66 / 142 |
| 10 ms, G1 with no survivor space | 37 / 91 | 81 / 148 | 74 / 157 | 81 / 150 |

## What comparing the answers found

**Sessions that touch.** Query 11 had 65,429 rows in Tagline and in our rewriting for DuckDB, and another digest in Flink. Seven pairs of bids were exactly one gap apart, and Flink joins those into one session.
The check against DuckDB could not show that, since it had our own reading of the rule. SQL now follows Flink, and the digests are equal.

Three other differences were the benchmark's own. Query 8's first window began before the first event, where the digest did not yet ignore how a time is spelled. Queries 7 and 16 were then compared across the mend of that, which moved all times.

## Wrong guesses

- We expected native code to beat the JVM on every query. At first it lost on each one with state that we compared. Tagline writes every shuffle and every change of state to three disks, and the log took 45 to 61% of its CPU on those.
  Flink shuffles in memory, and writes only a key's last row in each checkpoint.
- We expected mini-batches to help Flink, as they do with RocksDB. With state on the heap they did not.
- We first ran Tagline with its default tasks. With three partitions that is one task in each stage after a shuffle, against Flink's three. Tagline's row above is from such a run.

## The last runs

[The work on SQL's speed](sql-speed.md), with three tasks in each stage, took query 19 from 14,000 events per core-second to 35,000, and query 15 from 43,000 to 145,000. The log is now over half of Tagline's CPU on most queries.
It takes about 2.5 µs an event even in query 3, which reads no bids, and Flink with Kafka takes 5.7 in all. So no work on SQL alone can make that query three times cheaper than Flink's.

The flood ran with a heap of 10 GB and `--settle 1s`, and the paced load with `--settle 500ms`, to fit the memory and the time. Flink's paced run printed nothing before it was stopped, so that race is still to be run in full.

Before the work on speed, on a busy host and with default tasks, Tagline's p50 / p99 were 119 / 309 (q0), 1,057 / 1,586 (q4), 832 / 1,363 (q5), 193 / 1,556 (q8), 43 / 115 (q17) and 1,600 / 2,507 (q19).
Those ran beside Flink's paced runs above. How much of the gain since is the code's, and how much the quieter host's, is not known.
