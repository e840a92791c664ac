# Watching a cluster without slowing it

**The problem.** Metrics and a console may cost the main job at most 3% when nobody looks. The cores have no clock, no I/O and no
shared memory, and the simulator runs them too, so the usual global registry of atomic counters does not fit.

**What was chosen.** Nothing is pushed and nothing is kept. A shard already had replicated counters, and a task already had a report
that rides in its worker's beat. The report gained a count of records, the size of the state and a histogram of 17 buckets, brought
up to date once a second. A scrape or the console turns those into a page, on a thread of its own. The browser works out rates,
charts and takeovers from the differences between overviews.

The price is that charts start when the page is opened, and that two elections within one second show as one. Keeping history on the
nodes would have meant surveying the cluster for ever, for nobody. Beats also grew, and they are limited to 1 MiB, which by estimate
is now some ten thousand tasks and standbys on one worker.

**What it costs.** `bench billing` at 200,000 events/s with 400 tasks, 20 s, on the commits before and after. The machine was very busy
with other work (load above 100 on 32 cores), so each pair ran at the same time with the same seed. Cores used:

| pair | workers before | after | log before | after |
| --- | --- | --- | --- | --- |
| 1 | 0.997 | 0.989 | 1.086 | 1.044 |
| 2 | 0.991 | 1.011 | 1.032 | 1.045 |
| 3 | 0.919 | 0.910 | 0.987 | 0.970 |
| 4 | 1.113 | 1.134 | 1.377 | 1.408 |
| 5 | 1.128 | 1.093 | 1.149 | 1.115 |
| mean | 1.030 | 1.027 | 1.126 | 1.117 |

No cost shows above the noise, which is up to 4% within a pair. The same change stopped a report from being sent for every marker, which
may hide a little. This is CPU at a fixed rate; a quiet machine later [showed no cost either](earlier-benchmarks.md#what-watching-and-security-cost). With 400 idle tasks, all processes together used 3.84 s
of CPU in 20 s before, and 3.85 s after. An overview of 400 tasks is 143 kB, and asking for one
each second took the idle log nodes from 1.60 to 1.66 s of CPU in 10 s.

**Latency.** End to end would need every shuffled event to carry its origin's time, on the hot path. Instead each stage subtracts two
stamps that it has anyway: its input's, and its marker's. That needs no clock on the worker, and the stages add up. The first idea,
the oldest input since the last marker, was dropped before it ran: a bid makes no output and may wait 500 ms for a marker by design, so
it would have counted against the next charge. It is the input that made the marker's first output.

**What was wrong at first.**

- `job show` blamed a shuffle for a window that would not close. A shuffle's watermark is rounded down to the minute, so it is nearly
  always the least. Only partitions are candidates now, after any task that is not running.
- The latency chart was flat through a takeover. It took differences within one instance, and so dropped a new instance's first
  markers, which are exactly the late ones.
- The histogram's last bucket was not written as `+Inf`. The browser suite now passes every page through Prometheus's own parser.

## Logs never wait

Lines go through a queue of 1 MiB to a thread of their own. They used to be written by whoever logged them, so a pipe that nobody read stopped
the log's thread, and a full disk made the logging library panic as it tried to report the failure. Panics and the last error go the same way,
since a worker must outlive a job's panic, and a node that has failed must exit. The oldest lines are dropped, so that the last ones have room.
Making the descriptor non-blocking was rejected, because other processes share it and it does nothing for a disk. `tracing-appender` was read and
rejected: it does not count writes that fail, and when its queue is stuck at an exit it calls `println!`, which can block or panic in turn.
