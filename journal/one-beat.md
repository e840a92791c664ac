# One beat for all leaders

**Decision.** A busy leader starts one round on each multiple of 2 ms of the wall clock, and its node waits up to 0.6 ms for the other shards' entries before it syncs.
Under a heavy load the beat is [now halved](a-shorter-beat.md).
That took billing from 3.9 to 2.6 cores at 200,000 events/s, and from 6.8 to 5.9 at 2,000,000. **It costs about 0.9 ms of the p50.**
The goals were 11 / 20 ms on 2.2 cores, and 10 / 25 ms on 4.5. Both are missed.

## The problem

A round of one shard costs about 0.6 ms of CPU over all processes, however little it carries. [The earlier pacer](log-threads.md) let a round go whenever none was in flight, and otherwise once a millisecond.
So rounds took whatever CPU was free, and cheaper code mostly bought more of them. On a busy machine, nodes made 3,500 syncs a second at 200,000 events/s and only 1,600 at 1,000,000.
The leaders were also out of step, so a node often synced each of its shards by itself.

## The design

- The wall clock gives only the phase. The wait is timed by the monotonic clock, and is between an eighth of a beat and nine eighths, whatever the wall clock does. Clocks that disagree cost only shared syncs.
- A leader keeps to the beat only while operations arrive behind entries in flight. Otherwise a lone client that waits for each answer would get 500 a second. A full entry never waits.
- The node tells its driver when it next wants a flush, and names no time unless work is waiting. The server sets a one-shot `timerfd`, since tokio's timers are as coarse as the beat. The simulator schedules an event.
- The wait before a sync ends as soon as every shard that had entries in the last beat has them again. Reads and messages do not wait.

## The race

One build changed its setting with each second of the wall clock, so all settings met the same host and state. Each column is one run of
`bench/billing --attribution 10s --grace 2s` on 32 idle cores, with six producers. A cell is the median of three or four seconds: p50 / p99 in ms, and the cores of nodes + workers.
The host kept the cores waiting for 0.2, 3.1 and 3.2 s. Every answer was right.

| beat, ms | wait before a sync, ms | 200,000/s, the job's own shape, three workers | 2,000,000/s, the job's own shape | 2,000,000/s, 400 tasks on 200 partitions |
| --- | --- | --- | --- | --- |
| the earlier pacer | none | 10.0 / 14, 2.95 + 0.91 | 14.3 / 23, 4.41 + 2.40 | 17.7 / 29, 5.25 + 5.03 |
| 1 | up to 0.3 | 9.9 / 15, 2.75 + 0.86 | 14.8 / 25, 4.49 + 2.38 | 17.3 / 29, 5.26 + 4.95 |
| 1.5 | up to 0.4 | 10.6 / 15, 2.17 + 0.74 | 14.8 / 26, 4.03 + 2.32 | 18.2 / 49, 4.87 + 4.76 |
| 2 | none | 11.5 / 17, 2.07 + 0.72 | 16.4 / 30, 3.98 + 2.22 | 19.6 / 32, 4.76 + 4.63 |
| 2 | up to 0.3 | 10.8 / 16, 1.91 + 0.73 | 15.5 / 25, 4.07 + 2.24 | 20.1 / 31, 4.94 + 4.54 |
| 2 | always 0.3 | 11.3 / 17, 1.92 + 0.71 | 15.7 / 25, 3.91 + 2.24 | 20.0 / 33, 4.75 + 4.60 |
| **2** | **up to 0.6** | **10.9 / 16, 1.88 + 0.75** | **15.1 / 26, 3.73 + 2.16** | **18.7 / 30, 5.03 + 4.58** |
| 2, strict | up to 0.6 | 11.1 / 16, 1.93 + 0.76 | 16.4 / 29, 3.77 + 2.20 | 19.2 / 31, 4.95 + 4.79 |
| 3 | up to 0.6 | 13.4 / 18, 1.62 + 0.68 | 17.5 / 28, 3.50 + 2.05 | 22.1 / 33, 4.64 + 4.50 |
| 3, strict | up to 0.6 | 13.4 / 18, 1.70 + 0.66 | 17.5 / 28, 3.37 + 2.04 | 22.0 / 33, 4.39 + 4.43 |
| 4 | up to 0.6 | 16.1 / 21, 1.50 + 0.62 | 20.6 / 36, 2.91 + 2.04 | 25.5 / 51, 4.33 + 4.27 |

A strict leader that had nothing to propose at a beat makes what comes later wait for the next one.

- **The beat by itself** saves 1.1, 0.6 and 0.9 cores, and costs 1.5 to 2.1 ms.
- **The wait before a sync by itself** gives back 0.6 to 1.3 ms, because peers' entries no longer queue behind a sync of the node's own. It saves about 0.2 cores in the job's own shape, and none in the wide one.
- Beyond 2 ms, each further millisecond costs 2.5 to 3.5 ms, since a click is committed three times. With 400 tasks it would break the limit of 20 ms.

## A second race, with io_uring

Quicker syncs might have moved the best beat, so it was raced again in the same way at 2,000,000 events/s, with four seconds for each cell. The wide shape met slow spells of the disk, so its figures are uncertain by about 1 ms and 0.4 cores.

| beat, ms | the job's own shape | its two stages' means, ms | 400 tasks on 200 partitions | its two stages' means, ms |
| --- | --- | --- | --- | --- |
| 1 | 12.6 / 23, 3.31 + 2.50 | 3.1, 2.4 | 16.6 / 36, 5.14 + 5.28 | 4.4, 4.2 |
| 1.5 | 13.8 / 26, 2.87 + 2.30 | 3.6, 2.8 | 16.2 / 27, 4.49 + 4.94 | 4.2, 4.0 |
| **2** | **14.3 / 23, 2.56 + 2.27** | 3.9, 2.7 | **19.3 / 40, 4.78 + 5.02** | 5.2, 5.0 |
| 2.5 | 15.7 / 25, 2.46 + 2.20 | 4.5, 3.1 | 19.1 / 30, 3.98 + 4.78 | 5.0, 4.9 |
| 3 | 16.6 / 25, 2.45 + 2.12 | 4.7, 3.3 | 21.9 / 34, 4.63 + 4.84 | 5.9, 5.8 |

A stage usually just misses the next beat, and so takes two. We guessed that a beat of 3 ms would fit it into one. It does not, because a longer round has a longer sync and more turns. The beat stays at 2 ms.

These gained nothing beyond that noise in the wide shape, where each gave a p50 of 17.5 to 19.1 ms: waiting 0.3 ms before a sync; rounds of 0.2 or 1 ms in a worker; letting tasks with short turns go first;
taking bids after 24 records instead of 256; and writing everything to the write-ahead log, with no value logs. [The patch](beats-and-rounds.patch) has the switches.

## What failed, and wrong guesses

- Strictness gained nothing, and a fixed wait was no better than one that ends early.
- We expected the wait before a sync to trade latency for CPU. It mostly saves latency.
- A first trial had a periodic timer, which also rang on an idle node. Sleeping through arrivals between beats gained nothing clear there.
- That trial ran on a busy machine, where rounds are slow anyway. It saved 0.2 to 0.9 cores at 200,000 events/s, and nothing clear at 2,000,000.

## Not measured

Nothing ran on separate machines, whose clocks agree less well and whose links are slower. librdkafka, Java, and any client that is limited by a few open requests were not timed. Such a client now gets at most one window for each beat.

[The patch of these trials](beat-and-readback.patch) has the switches, the read-back of the write-ahead log, and the runs that were planned for the tail.
