# Following the bottleneck on one machine

Figures are from a quiet 32-core machine. Most are of one short run, and differences under a tenth are noise.

## What is cheap to vary

`tagline bench billing` at `8d79f51`, one thing changed at a time: 10 s at 2,000,000 events/s, and 6 s at 500,000.
Unchanged means 3 shards, 3 proposals in flight, 4 threads in each Kafka door, and 8 workers of 2 threads.

| | 2,000,000: p50 / p99 ms | cores: log + workers | 500,000: p50 / p99 ms | cores |
| --- | --- | --- | --- | --- |
| unchanged | 14.8 / 27.9 | 4.19 + 5.33 | 6.7 / 12.8 | 3.84 + 2.57 |
| 1 proposal in flight | 19.6 / 35.3 | 3.58 + 4.96 | 8.8 / 15.6 | 3.21 + 2.52 |
| 2 | 14.0 / 26.4 | 4.07 + 5.10 | 6.8 / 12.5 | 3.67 + 2.46 |
| 8 | 13.6 / 26.4 | 4.38 + 5.34 | 6.5 / 12.4 | 3.98 + 2.65 |
| 1 thread in each door | 14.1 / 27.8 | 3.82 + 5.24 | 6.3 / 11.6 | 3.41 + 2.48 |
| 8 workers of 1 thread | 12.7 / 26.8 | 4.12 + 4.23 | 6.5 / 12.4 | 3.67 + 2.04 |
| 6 workers of 2 threads | 14.0 / 30.5 | 4.10 + 4.62 | 6.3 / 12.5 | 3.59 + 2.05 |
| 6 shards | 15.2 / 29.4 | 4.36 + 5.32 | 6.8 / 13.4 | 4.06 + 2.62 |

Fewer threads are cheaper and no slower. The defaults on 32 cores became 3 shards, 8 proposals, 2 door threads and 8 workers of 1 thread.

## The marker storm

A node has one thread for all logic, and every replica applies every slice: 1.9 million a second. The largest item in its profile was
`memmove`, called for each varint of each delivered slice and for each delivery's growing vector. `c4c5bb0` removes both.
`tagline bench markers --seconds 5`, as p50 / p99 in ms:

| | runs | log's cores |
| --- | --- | --- |
| before | 3.28 / 12.5, 2.91 / 10.9, 2.85 / 9.0 | 3.38 to 3.42 |
| after | 2.90 / 10.1, 2.70 / 10.7, 2.98 / 12.2 | 3.33 to 3.36 |
| after, 1 proposal in flight | 3.82 / 10.4 | 2.82 |
| after, 2 | 2.59 / 8.5, 2.85 / 10.9 | 3.22, 3.26 |
| after, **8** | 2.38 / 7.9, 2.50 / 9.0 | 3.46, 3.45 |
| after, 6 shards | 3.28 / 13.6 | 3.36 |
| after, 8 threads of writers and of readers | 3.69 / 10.7 | 3.40 |

We expected a fifth of the thread back, and got 2% of the log's CPU, and a gain in latency that is within the noise. More proposals in
flight did more.

## The worst second

At 2,000,000 events/s, a minute's run had seconds with a p99 of 130 to 200 ms, or had none over 45. We took it to be windows closing.
It is not: in a profiled run the seconds in which a window closed had 30 to 43 ms, with the workers at 6 cores.

In the profiled run that had slow seconds, they were those in which the log was filling the page cache with memory that the virtual
machine had never touched: 1.0 to 1.7 cores of warming new files, against 0.3 otherwise. The same command run again at once, on memory
that had now been touched, had a worst second of 43 ms. We did not find which thread the stall passes through.

It can be had at will. With the memory of earlier runs kept occupied, four runs of 14 s all had a worst second of 136 to 143 ms. We
guessed that a worker's first touch of a huge page was the stall, but two of those runs had `MIMALLOC_ALLOW_THP=0`, and were no better.
Fresh memory may not be the only cause: one later run on a used machine had 203 ms.

**Where it passes.** In a run on a fresh machine, every slow second was one in which the segments grew, so one in which a blank was
being warmed. Tables went on growing into fresh memory without harm. Polling each thread's wait for a core showed the block layer's own
thread (`kworker/31:1H`) queued for 51 and 61 ms, and the writers waiting 60 to 79 ms in `fdatasync`. This disk reads ahead by 8 MiB, and
we take it that zeroing so much fresh memory in one call kept that thread from its core. `c147524` turns reading ahead off for a blank.

Four ways were run for 16 s each, twice, with the memory of earlier runs kept occupied. The host was very slow, and more so as they went
on, so only the first three runs say anything. After the first two seconds, the worst p99 was 152 ms as it was, 191 with no blank (the writer
itself then ran for 70 to 110 ms in a write), and 82 without reading ahead. The other five runs, one of them without reading ahead, had 0.5 to 1.9 s.
So memory that is slow enough still shows. We did not drop tables from the page cache: they were not the cause, and a takeover reads them.

## Cores and memory

| change | evidence |
| --- | --- |
| A quick reader for flat JSON, with the full parser behind it | Decoding fell from about 1.05 cores to 0.5, in profiles. |
| An index of cache lines without tombstones, instead of `hashbrown` | Made for memory. We hoped for fewer misses too, and got none to speak of: counting an event took 0.45 cores before and 0.43 after. |
| Packed entries | The workers' peak fell from 3,255 to 2,668 MB, with the new index. Packing costs 0.1 cores. |
| A window's counters in 64 bytes instead of 88 | 337 to 305 MiB, in one worker with an eighth of the load. Without huge pages that is 259; we keep them. |
| Retention remembers where partitions ended | Its searches took about 0.2 cores. |
| A third proposal waits while many bytes are in flight | 8.07 to 7.88 cores in one run of 11 s each, which is within the noise. The marker storm had p50 2.85 and 2.91. |

Much of the rest is waking threads. In one run of 11 s each, against 7.88 cores at p50 12.7: one thread in each Kafka door took 7.53 at 11.1,
which deserves a longer race; and resting until 300 µs had passed in each round of a node, and 600 µs of a worker, took 6.99 at 17.2, too dear.

## The disk

With the default attribution of ten minutes, the three replicas grew by 4 GiB every 30 s, which is about 85 bytes for each impression
on each replica, and filled the machine's 79 GiB at nine minutes. [Smaller copies](copies-or-references.md) made it 64.
