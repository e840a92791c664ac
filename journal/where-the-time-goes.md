# Where the time goes

**Finding.** At full size a charge took 18.7 ms, where this hardware could need 6, and the cluster took 10.0 cores, where it could need 2.1. No machine or task is a straggler.
The p50 is mostly three commits, each of which also waits for a beat. **The p99 is set by the disk's slow spells, which the host makes:** a plain writer meets them too.

## The instrument

Every process keeps a histogram for each phase (`log/src/phases.rs`), and serves it with its threads' times at `/metrics/timing`. [The manual](../docs/monitoring.md#where-the-time-goes) says where each phase begins and ends.
An observation is two atomic additions, and a cluster makes about 400,000 a second at full size. We did not time that apart.

| option | verdict |
| --- | --- |
| Trace sampled clicks from end to end | It needs an id in every marker and slice, which changes the format. |
| Probes in the kernel | They need root on every machine, and know nothing of stamps. |
| **The age of a record's stamp at each place, and local timers** | Nothing is added to any message. Ages are only as good as the clocks: on separate machines, one that ran tens of milliseconds ahead made them all read zero. The script now says when clocks differ. |

## The first table

This is `bench/billing --phases --seconds 130` at `3acd0e61`: 2,000,000 events/s from six franz-go producers, 400 tasks on 200 partitions, three nodes and eight workers on one machine of 32 cores with one disk.
Every answer was right, and the host kept the cores waiting for 2.8 s in all. Charges took **18.7 / 77 ms** as p50 / p99, and the worst second's p99 was 169.

| on a click's way, ms | the least | p50 | p90 | p99 | mean of the median process | of the last |
| --- | --- | --- | --- | --- | --- | --- |
| The producer's linger and send, and the broker's checks | 3.0 | 4.4 | 7.2 | 13.7 | 4.6 | 4.6 |
| The broker's queue | 0 | 0.08 | 0.53 | 3.5 | 0.27 | 0.27 |
| Waiting for the beat | 0 | 1.1 | 1.9 | 4.4 | 1.1 | 1.1 |
| **From the click's stamp to the join's** | 0.95 | 4.2 | 7.9 | 17.8 | 5.4 | 5.5 |
| · of which the commit | 0.8 | 1.9 | 4.1 | 11.3 | 2.5 | 2.5 |
| · · of which a replica's sync, with its wait to begin | 0.7 | 1.5 | 3.5 | 10.1 | 2.0 | 2.1 |
| · · · of which the write itself | 0.7 | 0.86 | 1.7 | 5.1 | 1.1 | 1.1 |
| · until the join has taken it, with the commit | 0.85 | 3.2 | 6.3 | 16.6 | 4.0 | 4.0 |
| · · of which the task's wait for its turn | 0 | 0.29 | 1.3 | 3.1 | 0.54 | 0.58 |
| · the turn | 0.05 | 0.04 | 0.12 | 0.23 | 0.05 | 0.06 |
| **From the join's stamp to the ledger's** | 0.95 | 4.1 | 7.8 | 18.4 | 5.3 | 5.4 |
| · until the ledger has taken the shuffle | 0.85 | 3.8 | 9.6 | 18.7 | 5.1 | 5.6 |
| **From the ledger's stamp to a fetch** | 0.85 | 2.6 | 5.1 | 12.9 | 3.2 | 3.2 |
| **All, with the consumer** | **6** | **18.7** | | **77** | | |

The commit, the beat and the turns are of all entries and tasks, since both stages share them. The shuffle's row also counts watermarks, for which nothing waits.
The phases' medians add up to 16.5 and their means to 19.9. Their p99s are of batches and markers, which are fewer and larger in a slow second, so they understate a click's.

**How the least was counted.** The load's senders wake every 0.5 ms and linger for 5, which is 3.0 on average. A plain writer's direct, synced write takes 0.7 ms on this disk, and a message to a sleeping thread 0.05.
A commit is one write and two messages, and a stage adds two messages and a turn. That makes 5.75, and the consumer needs a little more.
The CPU's limit is 1.3 cores for 500 rounds a second of three shards, and 415 ns an event, which is 2.1 cores. Both are estimates, from small programs that do only that.

**When a round was finished.** In a worker's round, half of the tasks have had their turn after 0.29 ms, 90% after 1.3 and 99% after 3.1.
In a node's round, half of the replicas have synced after 1.5 ms, 90% after 3.5 and 99% after 10.1. This is each task's mean from input to marker:

| stage | half of the tasks | 90% | the last | why it was last |
| --- | --- | --- | --- | --- |
| join | 5.4 | 5.6 | 5.7 | It had 2% more records than most, which is no cause to speak of. |
| ledger | 5.4 | 5.5 | 6.4 | It had a quarter of the usual records, so not more work. We did not trace it. |

The three nodes are within 0.1 ms of each other in every phase. So the slow ones are moments, and not machines.

| threads, in cores | computing | in the kernel, which is mostly sockets or the disk | waiting for a core | the rest of their time |
| --- | --- | --- | --- | --- |
| 8 for tasks | 4.1 | 0.48 | 0.16 | 3.3 asleep until the next push. Turns are 3.4 of the 4.6. |
| 3 for the log | 1.1 | 0.66 | 0.10 | Turns take 1.4. The pauses, in which they serve sockets, end with a message (1.1), the disk (0.31) or a beat (0.16). |
| the broker's | 1.1 | 0.28 | 0.64 | asleep |
| applying for followers | 0.29 | 0.01 | 0.13 | asleep |
| 3 for the write-ahead log | 0.06 | 0.51 | 0.18 | Writes last 1.8, so 1.05 is waiting for the disk. |
| for value logs | 0.04 | 0.17 | 0.45 | Writes last 0.82, so 0.16 is waiting for the disk. |
| reading, and filling the page cache for new segments | 0.12 | 0.71 | 0.10 | asleep |
| upkeep and others | 0.14 | 0.17 | 0.27 | asleep |
| **all** | **7.0** | **3.0** | **2.0** | |

Each row below has the longest that anything of its kind took in that second, in ms.

| second | the charges' p99 | a write of the log | an outsider's sync of 4 KiB | a turn of the log's thread | a task's turn | cores that the host took |
| --- | --- | --- | --- | --- | --- | --- |
| the median | 32 | 7 | 4 | 6 | 1 | 0.01 |
| 59, 60, 61 | 103, 95, 169 | 15, 13, 34 | 10, 10, 18 | 4, 6, 3 | 5, 5, 6 | 0.02 |
| 93, 94, 95 | 69, 69, 156 | 15, 13, 42 | 7, 9, 36 | 7, 4, 7 | 3, 4, 10 | 0.02 |
| 128, 129 | 122, 103 | 17, 25 | 13, 16 | 13, 6 | 5, 5 | 0.03 |

## Who makes the slow seconds

They come in spells of three to six seconds, 34 s apart, and the disk is slow for the outsider too. That could still have been a burst of ours, so we made two checks on another machine.

- **Our writes are level.** In a run whose spells were seconds 30 to 52, 84 to 88 and 118 to 124, the cluster wrote 230 to 300 MB in each of those seconds, and 230 to 420 in the others. The mean write took 2.5 to 8 ms, against 1.1.
- **A writer that is not Tagline meets them.** Three threads wrote 480 MB/s in all, at an even pace, direct and synced. Their mean write took 0.7 ms for 18 s, then 2.3 ms for 33 s, and then 0.7 again. The longest took 67 ms.

So the host makes them. We cannot see it, but a period of 34 s fits a Linux host that writes out its own page cache, which by default it does after 30 s and at a check every 5.
In a spell the disk takes about 430 MB/s, so three replicas that share it keep it nearly full, and a charge meets it three times. Replicas on separate disks would seldom be slow together.

One burst is ours. Every three seconds, each node files about 13 MB of index, and all three do so in the same second. Five of that run's eight worst seconds had such a filing in a spell.

## The table again

Two changes followed: [io_uring became the default](direct-wal.md#the-default), and a cut that nothing waits for is filed 128 KiB at each tick. This is the same command, on another machine whose host kept the cores waiting for 12 s.
Every answer was right. Charges took **17.8 / 96 ms** on 9.0 cores, and the median second had 17.1 / 28. [The last section](#the-main-job-in-turn-with-050) has three runs in turn with 0.5.0.

| ms | p50 before | p50 | p90 | p99 | mean of the median process | of the last |
| --- | --- | --- | --- | --- | --- | --- |
| The producer, and the broker's checks | 4.4 | 4.5 | 7.5 | 15.3 | 4.9 | 4.9 |
| The broker's queue | 0.08 | 0.09 | 0.51 | 3.9 | 0.29 | 0.29 |
| Waiting for the beat | 1.1 | 1.1 | 1.8 | 4.9 | 1.2 | 1.2 |
| A replica's sync | 1.5 | 1.2 | 3.0 | 11.1 | 1.7 | 1.7 |
| A commit | 1.9 | 1.5 | 3.6 | 12.6 | 2.2 | 2.2 |
| A task's wait for its turn | 0.29 | 0.32 | 1.4 | 3.7 | 0.60 | 0.63 |
| From the click's stamp to the join's | 4.2 | 4.1 | 7.8 | 20.9 | 5.3 | 5.3 |
| From the join's stamp to the ledger's | 4.1 | 4.0 | 7.6 | 22.5 | 5.1 | 5.2 |
| From the ledger's stamp to a fetch | 2.6 | 2.2 | 4.8 | 15.2 | 2.9 | 3.0 |

Half of the joins had a mean within 5.2 ms, 90% within 5.4 and the last 5.5. For ledgers it was 5.3, 5.5 and 6.5. Threads computed for 7.3 cores, spent 1.7 in the kernel, and waited 1.6 for a core.
The eight worst seconds were again in three spells, at 43 to 45, 78 to 84 and 117 to 118, in which the outsider's sync took 10 to 41 ms.

**The gain of pacing the cut is not shown by itself.** In the worst seconds, the longest step of upkeep fell from 117 ms to 42, between two machines. The spells' p99 stayed at 80 to 200.
Nor did the limit on reading back do what we meant: the cluster still read about 220 MB in each second of a spell, so reads there are quick enough not to be left out.

## What stands in the way

| goal | measured | what stands in the way |
| --- | --- | --- |
| A p99 of 30, and no second over 100 | 55 to 96, and 119 to 197 | The disk's spells, which took a quarter of the seconds in the one run where we counted. The median second has 28. We expect separate disks or far fewer bytes to help, and timed neither. A replica writes 49 bytes for an event that was sent as 58. |
| A p50 of 12 | 18 | The producer takes 4.5 before the cluster has the click, and the consumer about 1. A stage takes two beats, since its commit, push and turn take about 3 ms. [A beat of 1 ms](one-beat.md#a-second-race-with-io_uring) saves 2 ms for a core. The rest needs fewer commits in a row, as if the join worked on input while that commits, which is not built. |
| 7 cores | 8.3 to 9.0 | Tasks take 4.7 cores with 400 tasks and 2.1 with seven, because there are 53,000 markers with output a second against 4,700. The profile is flat: the busiest function has 4% of the tasks' samples. |
| 10,000,000 events/s | 6,650,000 | The disk. In the median second it took 472 MB, and a write of the log took 11 ms on average, while the cluster used 8.8 cores. The rate needs about 1 GB/s. It was one run, with 173 MB/s read as well, and we did not try it without reading back. An earlier build held 8,000,000 on another machine, but [runs in turn](#the-highest-rate-in-turn-with-050) show no loss. |

Retention's searches begin after about a minute, and we think that is when an input reaches its size limit. They come to 800 reads of the store a second, and took 0.13 cores over a run. They were left alone.

## The highest rate, in turn with 0.5.0

**The rate has not fallen.** These are runs of `bench/billing --seconds 13 --warmup 4 --attribution 10s --grace 2s --producers 12 --encode-ahead 2s --up='--worker-threads 2'`, with 0.5.0 and `5e605ce1` in turn on one machine. Every answer was right.
In the three rounds, the host kept the cores waiting for 30, 35 and 3 s under 0.5.0, and for 37, 46 and 17 s under the other build, which had one more run in each.

| events/s | build | p50 / p99 in each round, ms | cores of the nodes, and of the workers |
| --- | --- | --- | --- |
| 10,000,000, with 40 tasks on 24 partitions | 0.5.0 | **only 7,320,000 taken**, 84 / 213, 90 / 249 | 7.0 to 7.1, 8.2 |
| | `5e605ce1` | 179 / 713, 1,278 / 2,163, 96 / 238 | 5.2 to 6.4, 8.4 to 9.2 |
| | the same, not read back | 84 / 447, 120 / 360, 258 / 930 | 5.7 to 6.2, 9.1 to 9.2 |
| 8,000,000, with 400 tasks | 0.5.0 | 128 / 258, 266 / 561, 95 / 208 | 6.2 to 7.3, 8.0 to 8.6 |
| | `5e605ce1` | 214 / 461, 194 / 414, 110 / 201 | 6.1 to 6.6, 8.9 to 9.6 |

Each build has runs that are many times slower than its others, so three rounds cannot show a small effect of reading back, and show no large one. The workers take about a core more than in 0.5.0, which we did not trace, and the nodes nearly as much less.

## The main job, in turn with 0.5.0

These are runs of `bench/billing --seconds 130`, shortly before `74b95e33`. Every answer was right. The third run of the new build is [the second table](#the-table-again).

| | each run | worst second's p99 | cores | seconds for which the host kept the cores waiting |
| --- | --- | --- | --- | --- |
| the new build | 18.2 / 55, 17.9 / 85, 17.8 / 96 | 119, 154, 197 | 8.3, 9.0, 9.0 | 1, 12, 12 |
| 0.5.0 | 18.6 / 100, 16.4 / 70, 17.7 / 100 | 185, 242, 291 | 10.2, 9.8, 9.8 | 4, 9, 38 |

[The benchmarks](../docs/benchmarks.md#the-main-job) have later runs of 110 s, which outlast `attribution + grace` by only 40 s. In those, the first working version wrote about 99 bytes an event on each replica, against 49 now.
On another machine, a run of 8 s gave it 23 / 49. We think that its median of 281 ms in the long runs comes from a saturated disk, and did not trace it.
