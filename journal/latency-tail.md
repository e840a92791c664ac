# Where the slow seconds of a long run wait

**Decision.** A thread of its own touches fresh memory first. That took the stalls of about 9 ms in the log's and the tasks' threads from 26 in 20 s to one.
A closing window's panes leave receiver by receiver, and a worker's round ends after 0.4 ms. **The largest causes that we found are outside Tagline:** the host, its disk, and the load's garbage collector.

## The problem

Runs of 16 s at 2,000,000 events/s had a p99 of 44 ms. Runs of 75 s, from 6 producers and in turn with the last release, gave this.

| | p50, ms | p99, ms | cores |
| --- | --- | --- | --- |
| `be6f487`, which the host kept waiting more | 42 to 52 | 274 to 1,557 | 9.4 to 11.0 |
| before this work | 22 to 29 | 245 to 397 | 4.6 in nodes and 4.4 in workers |

The worst second had a p99 of 688 ms. We suspected full state and closing windows.

## How we found out

`bench/billing --timeline` now [times each step of a click's path](../bench/fleet/README.md#where-the-slow-seconds-waited) in each second, beside the threads, the disk and the host.
These are from its first six runs, before any change. The host was badly contended, and every answer was right.

| seconds | p50 / p99 | the load's own delay, p99 | one commit and turn | busiest task thread | cores that the host took | disk, MiB/s and queue |
| --- | --- | --- | --- | --- | --- | --- |
| the median of a short run with 6 workers | 44 / 65 | 3 | 12 | 76% | 2.8 | 420, 3 |
| the same with 12 workers | 40 / 62 | 2 | 12 | 44% | 2.9 | 417, 3 |
| the median of 40 s without huge pages | 77 / 127 | 6 | 22 | 61% | 5.6 | 396, 3 |
| the median of 82 s | 466 / 799 | 413 | 46 | 50% | 6.5 | 382, 3 |
| two seconds, six apart, in the first of those runs | 57 / 172, 48 / 201 | **100, 124** | 13, 10 | 71%, 66% | 3.7, 2.8 | 381 and 420, 3 |
| a window closes in that run | 56 / 100 | 3 | 15 | **95%** | 3.1 | 484, 3 |
| second 63 of the long run, in a spell of seven | 4,260 / 4,751 | 4,112 | 637 | 18% | 0.05 | **185, 11** |

Another run of 82 s lost 17 cores to the host, and took only 766,000 events/s. The sixth had 200,000 events/s. Its p99 was 15 to 32 ms in seconds that lost under a core, and 49 and 66 in the two that lost three.

So latency follows the host more than anything else. The disk's spell is like [those that we met before](slow-seconds.md), and only writing less helps with it.
A step took as long with idle workers as with busy ones, so most of it is in the nodes.

## The first touch of a huge page

A worker's profile had 2.8% of its samples in the kernel's clearing of pages, and those came in bursts of 8 to 27 ms. The heap is made of huge pages, and the host supplies a virtual machine's memory
only when it is touched. A thread that is stopped for 2.8% of the time sets the p99 by itself. This lasts as long as state grows, which by default is over an hour.

| option | verdict |
| --- | --- |
| No huge pages | The same work comes in small pieces, but it stays on the busy threads, and lookups miss the TLB more. Its one run, above, was too disturbed to judge. |
| Touch the whole budget at the start | A worker's budget is most of its machine. |
| A thread allocates, touches and frees a reserve | Not built. The allocator gives freed memory back after a few seconds, so that thread would never rest. |
| **The first allocation in a huge page has a thread touch the next two** (`tagline/src/allocator.rs`) | It costs one load for each allocation, and 4 MiB at each place where the heap grows. |

We counted the bursts of 2 ms or more in 20 s of samples, at 150,000 events/s, in one run each.

| thread | before | after |
| --- | --- | --- |
| tasks | 15 | 0 |
| the log's | 11 | 1 |
| the store's | 17 | 0 |

The second run also spent far less time on fresh memory in all, so the host may have been kinder to it. Memory that the allocator has given back and takes again is not prepared. A job's own program has the allocator that its author chose, and does not get this.

## Closing windows

Each of 200 joins sent its 7,000 or so panes in pieces of 512, in the order of their keys. So each piece had a slice for nearly every ledger: by calculation, half a million slices in under three seconds,
each of which woke its task. Panes now leave in the order of their receivers, which makes about 43,000 slices. Those also wait up to 50 ms for their task's next turn, if there are over 32 senders.

## Long rounds

A thread sent its markers after a round of up to 48 turns, each of up to 512 events for each feed. On an overloaded thread, a profile showed 25 stretches of 36 to 65 ms in a minute with no sample in the network's code.
A round now ends after 0.4 ms by the clock, whatever made it slow. The sweep over all tasks, once a second, goes in pieces of 0.2 ms. The simulator has no clock, and its rounds have 20 turns.

The separate round for tasks with urgent input is deleted, since it [lost its race](cost-of-a-round.md). Tasks' threads now ask for short time slices, which had the best run of that race. **None of the changes to windows and rounds was timed by itself.**

## Cold state

With a long grace, half a minute's worth of blocks turns cold at once in every task. Each is written to the cache on the task's thread, which took 57 to 79 µs a block on average.
While any were left, a turn wrote eight and took only 32 events. With a grace of ten minutes, the p99 on an overloaded machine rose to two or three times its usual value about every five seconds, which is how often blocks were then scanned.

A task now takes one such step in 10 ms, and two for each block that it adds (`dataflow/src/api/cooling_pace.rs`). Work that has only just fallen due no longer limits a turn's events.
**The gain is not shown.** Side by side on a busy machine, with debug builds and the cache in memory, the p99 was 53 ms before and 48 after, and the worst second's 91 and 67. That is within the noise.

## What the turns are for

We counted the turns of one thread by what they took and gave. At 10,000 events/s for each partition, as at 2,000,000 in all, about 85% ended in a marker with output.
At a tenth of that, about half did. The rest were for impressions alone, for forwarding's summaries, and for watermarks that nothing waits for, of which a job has 1,000 a second at any size.
So we were wrong to think that most turns at the full rate could be left out.

## The load's garbage collector

The load fell 100 ms behind every six seconds, and the cluster's threads waited for cores at the same moments. At 250,000 events/s a collection comes every 30 s and takes 34 to 47 ms, so we take that to be the cause.
Go starts a collection just before its limit, and then makes the senders help. The load now starts each collection itself. **That changes the measurement and not the product.**

## The result

These are runs of 72 s at 2,000,000 events/s from 6 producers, `be6f487` in turn with `c3de8a2e`, both under the changed load. Every answer was right.
The later build also has [columns](columns.md), [more log threads](log-threads.md) and operators that take batches, so the gain is not this page's alone.

| build | p50 | p99 | worst second's p99 | cores: nodes + workers | seconds that the host kept the cores waiting |
| --- | --- | --- | --- | --- | --- |
| the last release | 63, 31, 33 | 1,802, 255, 129 | 2,327, 358, 270 | 5.2 + 5.4, 4.8 + 5.8, 4.9 + 6.2 | 158, 13, 9 |
| **this release** | 21, 16, 17 | 67, 29, 33 | 125, 51, 47 | 4.9 + 4.5, 5.3 + 4.7, 5.2 + 4.7 | 90, 4, 16 |

The goals of half the p99, and of no second over 150 ms, are met. **Those of 0.4 of the p50 and of the cores are missed,** at 0.52 and 0.93.
The last release writes over 400 MiB/s, and its slowest seconds in each run had a long queue at the disk. This one writes 275 and met no such spell, so columns probably gave most of the gain in p99.
In the two quiet runs, the second in which a window closed had a p99 of 36 and 44 ms, against 108 and 90 for the last release. Most of the other slow seconds there came every six or seven, when the load was 8 to 19 ms late.

## Wrong guesses

- That the tail came with full state. Slow seconds came at any time, and a short run only meets fewer of them.
- We had [cleared huge pages of blame](bottlenecks.md#the-worst-second), because runs without them were no better. Larger stalls hid this one.

## What was not built

- **A cheaper round.** A worker's profile is flat. Making markers takes 11% of it, sending them 8%, receiving and sorting out deliveries about 14%, and the turns themselves 50%. Nothing in a round is worth a factor of two.
  With 400 tasks, nearly every click needs a marker of its own in each stage, so only fewer tasks or a longer wait would give far fewer turns.
- **Counters that stay out of a click's marker.** Logging all tables is 4.5% of that profile, and counters would need a second cursor.
- **One feed for each thread and shard,** and **a join that works on input while that commits.**
- **Writing cold state from another thread.** A task's thread still writes it to the page cache, and would wait there for a saturated disk.
