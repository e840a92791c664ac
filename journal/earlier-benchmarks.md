# Earlier benchmarks

This page keeps the runs of earlier code, as the benchmarks page had them at `496a8d7e`. "This release" means that commit. [docs/benchmarks.md](../docs/benchmarks.md) has the present figures.
`bench/compare` then used our own client with a 50 ms linger, and now uses franz-go.

Every run of Tagline has three replicas with fsync, and every answer checked. `billing` has 400 tasks, fresh skewed data, and Kafka
clients at both ends; its latency and "held" are as [billing.md](../docs/billing.md) defines them. Times are in ms.
The baseline is commit `c53db28`. A *sitting* is a series of runs made one after another on the same machines.

**Except in the first five sections, every figure on this page is from before the [bug fixes](bugs/README.md) that followed `76aff74`.** Later runs are in [what the fixes cost](what-the-fixes-cost.md) and in
[the audit](audit.md#speed), where three runs of six missed the target at 2,000,000 events/s.

**Up to `1cbf7d5`, the commands on this page had easier defaults than they have now.** `tagline bench billing` ran as with `--linger-bids 50ms
--linger-impressions 50ms --linger-clicks 2ms --input-retention 10s --shards 3 --workers 8`, through our own client, with one producer for each partition.
`bench log` measured a burst with nothing trimmed, and `bench markers` ran as with `--ahead --warmup 0`. With a real client at default settings, that commit
missed the targets for 2,000,000 events/s: the next section has those runs.

The machines are virtual, shared and uneven: the same command can differ by half from one run to the next, and its worst second by five times.

## This release

The command is `bench/billing --rate 2000000 --producers 6 --seconds 72 --timeline`, with `--grace none` for the last release. A window closes in each run, and this release's state is full only at the end.
The cluster and the load shared one virtual machine of 32 AMD EPYC cores. The two builds ran in turn under the same load. Every run is shown, and all were right and held their rate.

| build | p50 | p99 | worst second's p99 | cores: nodes + workers | seconds that the host kept the cores waiting |
| --- | --- | --- | --- | --- | --- |
| the last release | 63, 31, 33 | 1,802, 255, 129 | 2,327, 358, 270 | 5.2 + 5.4, 4.8 + 5.8, 4.9 + 6.2 | 158, 13, 9 |
| **this release** | 21, 16, 17 | 67, 29, 33 | 125, 51, 47 | 4.9 + 4.5, 5.3 + 4.7, 5.2 + 4.7 | 90, 4, 16 |

By the medians, this release has 0.52 of the last one's p50, 0.13 of its p99 and 0.93 of its cores. Latency is far worse on a contended host, and [the journal](latency-tail.md) says where slow seconds wait.
The goal is a p50 of 10 ms and a p99 of 25 ms on 4.2 cores, and **it is missed**. So is the goal [for 100 producers](#many-producers-and-the-highest-rates).
[Misplaced events](what-the-fixes-cost.md#age-and-forwarding) cost much more latency.

## Many producers, and the highest rates

The command is `bench/billing --seconds 13 --warmup 4 --attribution 10s --grace 2s` with the options below, so the state is small. The cluster and the load shared one virtual machine of 32 AMD EPYC cores.
All runs were right, and took their whole rate. The nodes wrote through io_uring, as with `TAGLINE_IO_URING=1`, which is not the default. The broker's rounds were shorter than they are now, except in the last run from 100 franz-go producers. [The journal](cost-of-a-request.md) has the other designs.

| options | p50 / p99 | cores: log, workers, load | goal |
| --- | --- | --- | --- |
| `--rate 2000000 --producers 100` | 39 / 115, 49 / 139, 39 / 106, 36 / 97 | 5.7 to 5.9, 3.9 to 4.1, 15.5 | 20 / 60 on 6 cores: **missed** |
| the same with `--encode-ahead 2s` | 25 / 60 | 8.3, 4.8, 8.6 | |
| `--rate 4000000 --producers 12` | 38 / 126 | 5.9, 5.9, 14.0 | 20 / 150: **the p50 is missed** |
| `--rate 8000000 --producers 12 --encode-ahead 2s` | 399 / 1,212 | 7.7, 8.1, 8.6 | 20 / 150: **missed** |

In the last run the workers used all of the eight threads that `tagline up` gives them on this machine. There are no current figures for librdkafka or the Java client.

## Machines of eight cores

Each virtual machine ran a node and a worker, and the load had machines of its own. Their traffic passes a tunnel that takes about 1.5 cores, and round trips take 2 to 3 ms.
The build is `cd5a54a3` with `--io-uring`, and the job has its default shape unless tasks are given. Each row is one run, and every answer was right in all of them.

Up to 6,000,000 events/s the load is franz-go with a 5 ms linger. Above that it is [encoded beforehand](../bench/fleet/README.md), and so is not a real client library. The first two rows have an attribution of 60 s and a grace of 10 s, and the others 10 s and 2 s.

| machines | events/s | producers | seconds | p50 / p99 | target | |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 2,000,000, with 400 tasks | 8 | 75 | **28.5** / 58 | 20.8 / 60 | The p50 is **missed**. |
| 12 | 2,000,000 | 8 | 75 | **21.8** / 46 | 20.8 / 60 | The p50 is **missed**. |
| 12 | [the bare path](ordering-model), at 10,000 clicks/s | | 10 | 15.8 / 28 | | It has no linger, and could not carry 40,000 clicks/s. |
| 12 | 6,000,000 | 16 | 20 | 33.8 / 72 | | |
| 12, one of them starved by its host | 10,000,000 | 16 | 75 | **6,259 / 53,477** | p99 150 | The rate was **not held**. |
| 12, with that one replaced | 10,000,000 | 16 | 25 | 62.7 / **180** | p99 150 | The rate was held, and the p99 is **missed**. |
| 32, with the starved one | 20,000,000 | 28 | 20 | **4,489 / 23,593** | 24 / 150 | The rate was **not held**. |
| 32, with it replaced | 20,000,000 | 28 | the 15 before a kill | **48 to 65 / 123 to 520** in each second | 24 / 150 | Both are **missed**. |

| fault | result | target |
| --- | --- | --- |
| One link is cut for good, on 12 machines at 2,000,000 events/s. | The longest wait was 626 ms. | 2 s: met |
| Two of those machines die with 67 of 400 tasks, after ten minutes of impressions. | The longest wait was **5,419 ms**, of which 4 s went on replaying markers. | 1 s: **missed** |
| The same without `--io-uring`, which is the default, on other machines. | The longest wait was **1,384 ms**, and the p99 was under 150 again in the next second. | 1 s: **missed** |
| The same, with standbys and `--io-uring`. | The p99 in that second was 213 ms, and the longest wait of the run was **1,462 ms**. The worst second came five later, as tasks moved again. | 300 ms: **missed** |
| Eight of 32 machines die at 20,000,000 events/s, and healing starts 5 s later. | The cluster **did not keep up**. Charges waited up to 13.9 s. | 1.5 s: **missed** |
| Twelve machines, with the starved one, are offered 20,000,000 events/s for 30 s, with bids from their own producers. | They took **6,100,000**, and so almost no bids. The p99 was **8,323 ms**. No lead was handed over. | 9,000,000 and 150 ms: **missed** |

[The journal](twelve-machines.md) has earlier runs, the count of packets, and the causes that are known.

## Machines of one core

The same build, without `--io-uring`, ran on 220 machines of one core at 4,400,000 events/s from franz-go. Every answer was right.
A run of 40 s had a p50 of 174 ms and a **p99 of 4,555 ms, so the target of 150 is missed**. The joins of a few shards fell seconds behind, on machines that had no idle time.

These two runs of 20 s followed on the same machines, with seven producers. The hosts withheld a fifth or more of the leaders' time.

| build | p50 / p99 | senders that fell behind | times that a node called itself sick |
| --- | --- | --- | --- |
| `d63041ff` | 1,221 / 11,272 | 3, by up to a quarter | 251 |
| `cd5a54a3` | 230 / 2,736 | 1, by 1.3% | 1 |

`simulate --machines 100,1000 --seed 1 --length-ms 300` counts packets at the same load for each machine. It takes five minutes and 12 GB.
The busiest machine has 12,484 packets a second among 100, and 12,865 among 1,000. That is 1.03 times as many, where the limit is 1.5.

## A long grace

The command is `tagline bench billing --rate 500000 --attribution 60s --input-retention 10s` with the options below, on the same machine. Data and caches were in `/dev/shm`, so no disk was involved.
There was one run of each, and the two overlapped. Both were right and held their rate.

| options | charges checked | p50 | p99 | worst second's p99 | workers' cores | workers' peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| `--grace 10s --seconds 240` | 2,400,000 | 9.0 | 37 | 96 | 4.1 | 1.19 GiB |
| `--grace 10m --seconds 700` | 7,000,000 | 7.1 | 27 | 106 | 3.8 | 1.50 GiB |

So nine times as many impressions take 1.26 times the memory. That is the processes' resident memory, and leaves out their [cache files](../docs/operations/sizing.md#memory-and-disk-for-billings-state).

## Rescaling

`bench/rescale` takes billing from 100 tasks to 400 and back, at 1,000,000 events/s on 352 partitions and 32 cores. Each row is one run, and every answer was right.
The aim was 30 s each way, which is met, with no second's p99 over 150 ms, which is **missed**.

| attribution | commit | to 400 tasks | worst second's p99 | to 100 tasks | worst second's p99 | other seconds' p99, median / worst |
| --- | --- | --- | --- | --- | --- | --- |
| 10 minutes | `b6fa9e62` | 9.4 s | 279 ms | 11.2 s | 2,261 ms | 25 / 136 ms |
| 30 s, on a noisy host | `25e396cb` | 5.3 s | 307 ms | 8.8 s | 553 ms | 36 / 436 ms |
| 30 s, with `TAGLINE_IO_URING=0` | `b6fa9e62` | 4.4 s | 118 ms | 4.5 s | 342 ms | 23 / 44 ms |

The first row is `bench/rescale --gap 40 --input-retention 1m`. Two of its seconds were over 150 ms on the way up, and seven on the way down.
Only the last row had the write-ahead log in the page cache.

## Upgrades and lookups

`bench/upgrade` runs billing at 1,000,000 events/s on the same machine, with three nodes and eight workers. There were two runs of each kind, and all were right and held their rate.
They begin 12 to 15 s into the load, so the state is not yet full.

With `--old PROGRAM --steps billing,tagline --warmup 15 --seconds 95`, a build of format 19 is replaced by one of format 20. The figure is the longest that any charge took, and the target is 300.

| | run 1 | run 2 |
| --- | --- | --- |
| a new parameter for billing, which replaces all 400 tasks in 2.7 s | 247 | **310** |
| restart each log node | **1,372, 834, 1,334** | **1,358, 788, 1,343** |
| restart the first worker, which began in the same second as the last node ended | **1,334** | **1,343** |
| restart the other seven | 58 | 62 |
| `tagline upgrade finish` | 35 | 42 |

So the target is **missed for log nodes**. The old build did not yet [see its clients off](rolling-upgrades.md#what-was-run) before stopping. This release does, but that has not been timed at this rate.

With `--steps lookups --warmup 12`, it makes 50,000 lookups a second for 20 s. None failed, and no answer was stale. The host was contended in the first run.

| | run 1 | run 2 | target |
| --- | --- | --- | --- |
| lookups a second | 49,858 | 49,699 | 50,000 |
| their p50 | 5.1 | 3.4 | |
| their p99 | **74** | **10.1** | 5 |
| billing's p99 in the median second: before, meanwhile, after | 21, **48**, 21 | 18, **24**, 21 | a tenth more |

Both targets for latency are **missed**.

## One machine, with a real client at default settings

The load is [`bench/billing`](../bench/fleet/README.md): franz-go producers with a 5 ms linger, 400 tasks and 200 partitions. Settings are the defaults, but for an attribution of 60 s.
The cluster and the load shared one 32-core machine and its disk. The two commits ran in turn, and every run is shown. All were right and held their rate.
Both later commits still had [a feed of their own for bids](bulk-in-tasks.md). It has since been removed, and the second table has runs without it.

**The host was contended** in the runs at 2,000,000 events/s. It kept the machine's cores waiting for the seconds in the last column, in a pair of runs with 6 and with 100 producers, where a quiet host has 1 or 2.

| `bench/billing` | commit | p50 / p99 | worst second's p99 | cores | bytes an event that a replica wrote, beyond those sent | host's wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| `--seconds 80` | `1cbf7d5` | 56 / 379, 88 / 782, 68 / 492 | 643, 1,065, 635 | 7.9 to 9.1 | 47 to 53 | 17, 324, 237 |
| | `bef2107` | 37 / 188, 48 / 171, 28 / 54 | 262, 412, 101 | 7.9 to 8.9 | 12 | 48, 224, 23 |
| | the target | 10 / 40: **missed** | 150: **missed** | 8: **missed** | 35: met | |
| `--producers 100 --seconds 22 --warmup 6` | `1cbf7d5` | 149 / 285, 1,933 / 4,391, 167 / 356 | 342, 4,686, 485 | 7.6 to 9.2 | 33 to 48 | as above |
| | `bef2107` | 85 / 414, 68 / 175, 56 / 140 | 565, 236, 181 | 8.4 to 8.8 | −7 to −8 | |
| | the target | 20 / 150: **missed** | | | 35: met | |
| `--rate 500000 --seconds 14 --warmup 4` | `1cbf7d5` | 11.8 / 26, 10.1 / 19, 11.1 / 21 | 34, 28, 29 | 6.5 to 7.2 | 92 to 99 | 0.5 to 1.4 |
| | `412a4bf` | 10.1 / 18, 11.8 / 21, 11.6 / 21 | 22, 29, 31 | 6.5 to 6.8 | 80 to 84: **over 35** | 0.5 to 2.4 |

With 100 producers the load itself takes 15 cores, and nodes merge its small batches, so that they write less than was sent.
Windows came out about half a second later than at `1cbf7d5`, which is as long as bids could wait in their feed.

These are single runs at `0e99983`, without that feed. Every answer was right.

| run | p50 / p99 | worst second's p99 | host's wait, s | |
| --- | --- | --- | --- | --- |
| `bench/billing`, 150 s | **28.5 / 126** | 248 | 69 | held on 9.6 cores, with 13 bytes an event beyond those sent |
| `--input-retention 1h --seconds 100` | **28.5 / 139** | 322 | 7 | held on 9.1 cores, with 13 bytes |
| `--separate-bids --hold-disks 40 --seconds 95` | 77 / 963 | 1,761 | 206 | **The p99 while the disks were held was 1,278**, against a target of 150. Bids caught up 12 s later |
| `--client java --producers 100 --rate 500000 --seconds 15 --warmup 7` | **991 / 2,736** | 2,900 | 2 | The senders took 20 cores, and seem to have been working off a backlog. It shows no rate held |
| `tagline bench markers --writers 1200 --seconds 60`, `--ahead` and `--ordered` | not kept | 418 and 124 | 1 | 120,000 markers/s held on 4.1 cores |

We have no figure for librdkafka. A p50 of 28 ms with so little waiting shows that the host does not explain the miss.

`tagline bench recovery --rate 2000000 --tasks 400 --standbys 0 --after 20s --attribution 20s --input-retention 10s` took 373, 412 and 423 ms at `412a4bf`,
and 536, 519 and 399 ms at `1cbf7d5`. That is with a thirtieth of the default attribution's state.

**One thing got slower.** When one impression releases 200,000 waiting clicks, the first outcome takes 1.6 s at `0e99983` and the last 4.0 s. At `1cbf7d5` they took 0.3 and 2.5 s.
Part of that is in moving the queue to blocks and back, which keeps it within the memory budget. [The journal](audit.md#the-eighth-round) has the other runs.

## One machine, with our own client

These are from a quiet 32-core machine with one disk, which ran the cluster and the load generator and nothing else.
Cores are those of the log and the workers. The figures are from `b0c68a8`. Those for an idle job, catching up, 1,000 workers and planned
changes are a little older, and their sections name the commits. Short runs made for tuning are in [the journal](bottlenecks.md).

| target | result | |
| --- | --- | --- |
| 40,000 markers/s for 10 minutes: p50 3, p99 15, flat memory | 2.24 and 7.39; 416 to 430 MB | met |
| 2,000,000 events/s held, attribution 60 s: p50 under 20, p99 under 150 | 8.3 to 12.0, and 23 to 34 | met |
| ... on at most 10 cores | 8.1 to 9.1 | met |
| ... no second's p99 over 150 | 54, 35 and 39 | met |
| ... 80 bytes for each held impression | 71 to 74 with a minute's worth; 45 with ten minutes' | met |
| The same with attribution 10 minutes | held, at 9.2 and 28 on 8.2 cores | met |
| ... no second's p99 over 150 | 51, and 71 with the data in memory. Four of six earlier runs on the disk had 166 to 893 | met once; **missed** whenever the shared disk has a slow spell |
| 500,000 events/s: a fifth of the better peer's latency, a tenth of it with fsync | by the medians of three runs, p50 and p99 are 1/11 and 1/9; 1/39 and 1/27 | met |
| An idle job under 0.2 cores | 0.155 in this release | met |
| Caught up within 60 s, after a stop of 60 s at 1,000,000 events/s | 11 s | met |
| 1,000 workers: the job started, and a tenth replaced, within 10 s; the controller under one core | 1.0 s and 0.5 s; 0.07 | met |
| No charge over 150 during a planned change, at 2,000,000 events/s | 35 to 101 for tasks; 80 to 124 to restart log nodes; 94 to 1,458 to add or drain one, or add a shard. With the data in memory, 72 at most | **missed** while replicas are copied on the one shared disk |

### Latency against rate

![p50 against rate](plots/p50.svg)
![p99 against rate](plots/p99.svg)

`tagline bench billing --rate R --seconds 6 --warmup 2 --attribution 3s`, one run each. These runs are too short to count as held.
The plots show `d742db2`. The other commits were run in earlier sittings, the last two in turn.
The peers' curves are from [an earlier sitting](../bench/peers/RESULTS.md), on 18 to 24 cores of a shared machine and with another
load generator; Flink fell behind at 2,000,000. `plots/plot.py` draws the plots.

| events/s | **`d742db2`**: p50 / p99 | cores | `5fb21d3` | cores | `a0fd96b` | cores | baseline | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 5.2 / 7.6 | 1.9 | 5.3 / 7.9 | 1.9 | 5.4 / 7.4 | 2.0 | 5.5 / 7.5 | 2.2 |
| 200,000 | 5.3 / 9.8 | 4.1 | 5.5 / 9.7 | 4.0 | 5.6 / 9.3 | 4.4 | 6.0 / 9.9 | 4.9 |
| 1,000,000 | 8.4 / 19.6 | 6.7 | 8.4 / 17.9 | 6.3 | 7.6 / 15.8 | 7.0 | 9.1 / 16.6 | 8.0 |
| 2,000,000 | 14.8 / 31.0 | 8.0 | 13.5 / 27.1 | 7.7 | 11.9 / 26.8 | 8.6 | 14.8 / 28.2 | 9.3 |
| 3,000,000 | 21.1 / 42.2 | 9.0 | 24.8 / 46.1 | 9.1 | 23.0 / 47.1 | 9.6 | 24.7 / 44.0 | 10.6 |

Since the baseline, about 15% of the CPU has gone. These short runs show no gain in latency beyond the baseline's own range, which was:

| `tagline bench ...`, p50 / p99 | | | |
| --- | --- | --- | --- |
| `billing --seconds 8 --warmup 3` | 5.3 / 8.6 | 5.8 / 9.4 | 5.8 / 10.4 |
| `billing --rate 2000000 --seconds 20 --attribution 10s` | 26.5 / 69 | 14.0 / 28 | 14.7 / 28 |
| `markers --seconds 6` | 2.96 / 10.7 | 4.54 / 14.9 | 3.17 / 11.7 |

Plain `tagline bench billing` (200,000 events/s for 75 s), once at `b0c68a8`: held, at p50 4.4 and p99 8.4, with a worst second of 25, on 3.8 cores.
At `a0fd96b` these were 5.1, 8.9, 11.3 and 4.4.

### Against Kafka Streams and Flink

`bench/compare 3` at `b0c68a8`: 500,000 events/s for 60 s, the first 30 left out, attribution 30 s.
Every run was held, and every answer right. [All figures of all sittings](plots/compare.csv).

| p50 / p99 | round 1 | round 2 | round 3 | cores | bytes to disk an event |
| --- | --- | --- | --- | --- | --- |
| **Tagline**, with fsync | 4.9 / 10.0 | 4.8 / 9.6 | 4.8 / 9.5 | 5.1 | 373 to 375 |
| Kafka Streams | 51.5 / 78 | 52.5 / 94 | 53.8 / 87 | 6.8 to 7.0 | 31 to 33 |
| Flink | 89.6 / 149 | 86.5 / 139 | 88.1 / 142 | 7.9 to 8.3 | 55 to 56 |
| Kafka Streams, with fsync | 266 / 383 | 258 / 391 | 250 / 377 | 6.6 to 6.9 | 322 to 331 |
| Flink, with fsync | 198 / 281 | 186 / 254 | 189 / 259 | 7.6 to 7.9 | 276 to 286 |

All three systems were slower in the earlier sittings, so the gain over those is the machine's. These are their middle runs by p50, or the first of two:

| | Tagline | Kafka Streams | Flink | Kafka Streams, with fsync | Flink, with fsync |
| --- | --- | --- | --- | --- | --- |
| `3840820` | 6.2 / 13.6 | 88 / 174 | 129 / 212 | 436 / 3,342, not held | 283 / 410 |
| `1d782ca` | 6.2 / 13.1 | 70 / 113 | 120 / 203 | 389 / 1,106 | 225 / 322 |
| `561c579` | 5.6 / 10.6 | 64 / 107 | 111 / 185 | 301 / 510 | 223 / 324 |

The peers' settings with fsync are those found at 250,000 events/s, and were not tuned again. Flink's snapshots are off, which favours it.
Without fsync, much of what Kafka wrote was still in the page cache when the run ended. Tagline wrote the most to the disk.

### Cells

These are the latest runs, with [one shard for each three nodes](cells-and-push-limits.md). The sections after this one are older, and were made on quicker hosts with
the built-in client. Here the load is [`bench/fleet`](../bench/fleet): eight franz-go producers with a 5 ms linger, on machines of their own, and a franz-go consumer. Settings are
the defaults, but for an attribution of 60 s. Each row is one run. Only those of 70 s and more outlast the attribution. The hosts withheld a tenth to a quarter of the leaders' time.
**Every target for latency was missed, except as noted.**

| machines | commit | events/s | seconds | p50 / p99 ms | |
| --- | --- | --- | --- | --- | --- |
| 100 of two cores | `0d3d0e4` | 2,000,000 | 70 | **26.5 / 76** | held and right. The p50 is within 1.2 times the bare path's; the p99 is not within 60 |
| | | 2,000,000 | 14, twice | 30.5 / 111, 23.7 / 73 | |
| | | 50,000 | 14 | 20.9 / 52 | |
| | `1cbf7d5`, 100 shards, 400 tasks | 2,000,000 | 18 | 50.4 / 167 | 8,777 packets a second a machine, against 3,014 |
| | [the bare path](ordering-model) | 40,000 and 20,000 clicks | | 24.3 / 56, 26.3 / 64 | on 24 shards, and on 8 |
| 220 of one core | `bbbf7ed` | 2,000,000 | 70 | **40.4 / 176** | held and right |
| 100 of those | | 2,000,000 | 16 | 50.2 / 171 | so more machines are quicker |
| 220 | | 50,000 | 16 | 18.9 / 56 | |
| | | 4,400,000 | 16 | 62.5 / 1,499 | held and right |
| | | 2,000,000, built-in client | 16 | 32.1 / 569 | right |
| | | 4,400,000, built-in client | 16 | 74.8 / 3,375 | right, not held |
| | | 4,400,000, a rack's processes killed | 72 | 103 / 7,930 | right, not held. The longest wait was 18 s, and p99 stayed over 4 s to the end |
| | | 4,400,000 and 2,000,000, a rack cut off | 100 and 60 | | no verdict: producers stalled, and the judge was stopped |
| | `794cd8f` | 2,000,000, a rack cut off before the load | 70 | 43.0 / 23,986 | **judged wrong**, see below. From second 40 on, about 36 / 150 |

In the last run, 111,422 clicks were `no_impression` that should have been charged. Two producers stalled for over 25 s, so their impressions were late, which allows that outcome. But the
judge excuses it only if one of its own machine's impressions was late, and none was. Pausing one of two load processes for 20 s, on one machine and with no fault in the
cluster, gives the same verdict. We believe that this is all, and have not shown it click by click.

**The marker storm**, at `0d3d0e4` on the two-core machines, in runs of 8 s with all writers and readers on one further machine. All 40,000 markers a second were delivered when reading ahead,
at 9.9 / 57 on 4 shards, 13.4 / 50 on 8, and 44.8 / 125 on 31. The target of a p99 within 30 was missed. In position order, 31 shards did not keep up.

**On one machine**, at `794cd8f` and 200,000 events/s, in runs of 12 s with data in memory. Other work filled the cores, and the less of it there was, the more segments were sent.
The target for 48 nodes is 75,000 at most. It is met with 8 shards, and missed with 14.

| nodes | shards | nodes with a data replica | TCP segments a second | p50 ms |
| --- | --- | --- | --- | --- |
| 3, at `1cbf7d5` | 3 | 3 | 49,000 to 65,000 | 4.3 |
| 3, twice | 3 | 3 | 39,000 to 45,000, and 48,000 to 60,000 | 10.6, 5.5 |
| 48 | 8, as `tagline up` chooses | 24 | 57,000 to 67,000 | 7.8 |
| 48 | 14, as `tagline node` chooses | 42 | **110,000 to 114,000** | 6.9 |

An earlier sitting, at `0d3d0e4` on a busier machine, gave a half to two thirds of these counts, at p50s of 21 to 31 ms. `1cbf7d5` had 8.4 then.

### The whole load

`tagline bench billing --rate 2000000 --seconds 70`, attribution 60 s. All were held. Memory is all of the workers' at its
peak, and is divided by 33.6 million impressions. At `b0c68a8`, the first run on one machine and the others on another:

| p50 | p99 | worst second's p99 | cutoffs' p99 | cores: log + workers | workers' MB | bytes an impression | bytes to disk an event |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12.0 | 34 | 54 | 34 | 4.82 + 4.28 | 2,490 | 74 | |
| 8.3 | 24 | 35 | 23 | 4.26 + 3.82 | 2,394 | 71 | 272 |
| 8.5 | 23 | 39 | 23 | 4.27 + 3.79 | 2,489 | 74 | 272 |

An earlier commit was run in turn with the baseline:

| | p50 | p99 | worst second's p99 | cutoffs' p99 | cores: log + workers | workers' MB | bytes an impression | bytes to disk an event |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 14.8 | 69 | 155 | 72 | 5.44 + 5.57 | 3,300 | 98 | 302 |
| **`d742db2`** | 12.0 | 35 | 64 | 35 | 4.12 + 4.16 | 2,434 | 72 | 272 |
| baseline | 11.8 | 26 | 34 | 25 | 5.01 + 5.54 | 3,353 | 100 | 314 |
| **`d742db2`** | 10.5 | 24 | 28 | 24 | 4.28 + 4.12 | 2,440 | 73 | 271 |
| baseline | 13.6 | 29 | 47 | 30 | 5.02 + 5.72 | 3,427 | 102 | 308 |
| **`d742db2`** | 10.1 | 24 | 32 | 24 | 4.28 + 4.05 | 2,452 | 73 | 271 |

So it takes 22% less CPU than the baseline, 27% less memory in the workers, and writes 12% fewer bytes. The ranges of latency overlap.

Two earlier sittings also had three runs of each in turn, all held. The second raced the change that saved most of that memory: *after* is the change of `d5e832c`
on a slightly earlier parent. Recovery is `tagline bench recovery --rate 2000000 --after 20s`.

| | p50 | p99 | worst second's p99 | cores | bytes an impression | bytes to disk an event | recovery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 14.7, 15.2, 14.9 | 59, 107, 53 | 164, 145, 155 | 10.0 to 11.2 | 98 to 100 | 303 to 309 | |
| `5fb21d3` | 11.8, 12.2, 11.5 | 26, 40, 27 | 38, 120, 37 | 8.4 to 8.5 | 73 | 279 to 282 | |
| before, `7c514b9` | 10.6, 11.4, 11.8 | 33, 28, 46 | 101, 43, 108 | 9.3 to 9.4 | 94 to 96 | 309 to 315 | 435, 518, 701 |
| after | 10.2, 11.3, 10.6 | 26, 27, 26 | 34, 44, 44 | 8.7 to 9.0 | 73 to 74 | 278 to 281 | 376, 381, 379 |

Ids here are 16 hex digits, which [pack](copies-or-references.md) into 8 bytes. Longer or freer ids take more memory and disk.
In earlier sittings the code before had worst seconds of 36 to 203. On one host that was very slow to supply fresh memory, short runs
missed by far both before and after: see [the journal](bottlenecks.md).

**With the default attribution.** `--rate 2000000 --attribution 10m`, with `--seconds` from 612 to 640. These are all the runs but one, which was made in memory on an
overloaded machine to take a profile, and was not held. All of these were held, and every answer was right in all.

| | p50 | p99 | worst second's p99 | cutoffs' p99 | cores: log + workers | workers' MB | bytes an impression |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **`b0c68a8`** | 9.2 | 28 | 51 | 28 | 4.25 + 3.98 | 15,180 | 45 |
| `5175c03`, with a build beside it for two minutes | 9.6 | **159** | **469** | 152 | 3.97 + 3.81 | 15,199 | 45 |
| `5175c03`, with the data in memory, so not durable | 4.4 | 13 | 71 | 13 | 4.59 + 4.12 | 15,177 | 45 |
| `55add6a` | 8.4 | 60 | **586** | 59 | 4.22 + 3.90 | 15,198 | 45 |
| `55add6a` | 10.9 | 62 | **893** | 61 | 4.60 + 4.32 | 15,196 | 45 |
| `889ab8f` | 10.6 | 29 | 149.5 | | 4.75 + 4.43 | 15,171 | 45 |
| `3840820` | 14.8 | 43 | **166** | 43 | 4.90 + 4.89 | 15,171 | 45 |
| `ec1bd6d` | 10.8 | 29 | 122 | 29 | 5.16 + 4.44 | 15,152 | 45 |

Apart from that build, the slow seconds that we traced were the disk's, and not those of windows, growing tables, expiry or trims. It has stretches in which it is three times slower,
with or without Tagline, and the kernel also wrote out the last build in mid-run. Since `b0c68a8` a long benchmark syncs the disk first, which removes only the second cause.
**So expect the miss again.** [The journal](slow-seconds.md) has the evidence. Such a run writes about 275 bytes for each event, and fills 66 GiB.

Each replica keeps 64 bytes for each impression, of which 15 are charges, and those stay for seven days. The same run at `a0fd96b` kept 85,
and failed when the disk filled after about 540 s.

### The log by itself

`tagline bench log --seconds 3`, records of 100 bytes, three runs of each commit in turn. Latency is from append to delivery, at 500 records/s.

| | records/s, flat out | p50, a tag on one shard | p50, an ordered read of three shards |
| --- | --- | --- | --- |
| baseline | 1.52, 2.41, 2.61 million | 0.78, 0.95, 0.90 | 0.92, 1.14, 1.07 |
| `41755c6` | 2.57, 2.59, 2.44 million | 0.87, 0.83, 0.88 | 0.94, 0.95, 1.05 |
| `b0c68a8`, once, in another sitting | 2.52 million | 0.91 | 1.07 |

### The marker storm

`tagline bench markers --seconds 600`, once at `b0c68a8`: 400 writers, a marker of 48 tags every 10 ms from each, and a reader on every tag.
All 40,000 a second were delivered, at p50 2.24 and p99 7.39, with a worst second of 56. The log used 4.4 cores. Ten samples of its memory
read 416 to 430 MB. At `d742db2` these were 2.02, 6.62, 117, 4.3, and 390 to 462.

The curve is of one run of 4 s each, with `--interval` and `--tags`. Only its upper end was run again.

| markers/s asked | tags | million slices/s | **`d742db2`**: markers/s saved | p50 / p99 | `a0fd96b`: saved | p50 / p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 48 | 1.0 | | | 19,994 | 1.6 / 4.6 |
| 40,000 | 48 | 1.9 | | | 39,985 | 2.6 / 9.5 |
| 60,000 | 48 | 2.9 | | | 59,952 | 3.5 / 29 |
| 80,000 | 48 | 3.8 | 79,557 | 34 / 161 | 79,926 | 12 / 104 |
| 100,000 | 48 | 4.8 | 72,474 | 610 / 2,720 | 72,067 | 737 / 2,540 |
| 125,000 | 48 | 6.0 | 73,266 | 1,212 / 3,801 | | |
| 40,000 | 12 | 0.5 | | | 39,990 | 1.5 / 4.4 |
| 40,000 | 72 | 2.9 | | | 39,920 | 4.2 / 24 |
| 40,000 | 96 | 3.8 | 39,701 | 20 / 71 | 38,828 | 79 / 180 |
| 40,000 | 120 | 4.8 | 28,849 | 705 / 2,474 | | |
| 40,000 | 144 | 5.8 | 27,310 | 844 / 2,146 | 24,104 | 1,122 / 3,490 |

At these commits it broke at about 3.8 million slices a second, however they were grouped. No slice was lost or doubled in any run.

With [helper threads](log-threads.md), `tagline bench markers --ahead --writers 4000 --threads 8 --seconds 10` saved 243,000 of 400,000 markers a second on 6.7 cores, in one run with the data in memory.
That is 11.6 million slices a second on each node. At the default settings, an offer of 250,000 was not held either: it saved 244,000, with a p99 of 1.6 s. The goal of holding 400,000 is missed.

**On the way, p50 was lost and won back.** [Thrift](thrift.md) cost it. Then [indexing left the node's own thread](hot-path.md), and
near followers got their entries at once. Two commits in one row were run in turn.

| | `--seconds` | p50 | p99 | log's cores |
| --- | --- | --- | --- | --- |
| `a0fd96b`: worst second 31; 347 to 371 MB | 600 | 2.48 | 7.62 | 3.9 |
| `5fb21d3`: worst second 54; 299 to 332 MB | 60 | **3.54** | 11.8 | 3.6 |
| `a0fd96b`, then `1d09db1` | 20 | 2.88, 2.69, 2.53; **4.02, 4.38, 3.14** | 46, 8.4, 10.0; 12.0, 12.2, 9.7 | 3.8; 3.5 |
| `4d08330`, then `fdca916` with thrift | 15 | **3.31, 3.18, 3.86**; **4.86, 4.38, 5.09** | 73, 11.8, 12.2; 14.0, 13.4, 14.8 | 3.9; 3.6 |
| a slow host: `f2b0b66`, then what became `e10a1e1`, with timers | 4 | **5.95, 6.24**; **3.54, 3.13** | 17.2, 24.6; 12.4, 12.4 | 3.1; 3.7 |
| a busy machine: `f2b0b66`, then `e8b78ec` | 6 | 9.47, 8.26, 7.58; 6.88, 5.41, 4.22 | 74, 148, 20; 25, 395, 49 | 3.1; 3.3 to 3.7 |
| `4090bb4`, then `80218a8` | 12 | **4.38, 3.60, 3.21**; 2.21, 2.24, 2.56 | 13.1, 12.0, 10.9; 7.4, 7.3, 8.4 | 3.5; 4.1 |

With `--tags 72`, `4090bb4` had a p50 of 38 and `80218a8` of 3.6. With `--tags 96` the first saved 33,354 markers a second, and the second all, at p50 8.0.
With `--interval 5ms` they saved 67,216, and 79,487 at p50 31. With 96 tags on the busy machine, `f2b0b66` saved 22,563 and `e8b78ec` 39,776; the slow host saved 36,114.

### Idle, and catching up

`bench/pause.py`, once at `d742db2`. With an idle job of 400 tasks, the log used 0.060 cores and the workers 0.015. After all workers
were stopped for 60 s at 1,000,000 events/s, p99 was back under 150 for good 11 s after they resumed, and every answer was right.
At `a0fd96b` these were 0.074, 0.037 and 15 s.

## Overload and background work

`bench/overload` finds the highest rate, and then offers twice that. With `--beside` it measures what a backup, a fill, readers of a backlog and a replay cost billing. [The journal](overload.md#figures) has the runs.

## Failures

On the quiet machine, one run each, at `5fb21d3` and with no standbys unless the row says otherwise. Every answer was right.

| `tagline bench recovery --rate 2000000 --after 25s` | recovery | the longest that a charge waited | p99 of the others |
| --- | --- | --- | --- |
| a worker with 50 tasks is killed, with `--standbys 1`, at **`b0c68a8`** | 205 ms | 164 ms | 35 ms; 91 in their worst second until the end |
| the same without standbys, at **`b0c68a8`** | 543 ms | 469 ms | 98 ms |
| with `--standbys 1`, at `d742db2` | 198 ms | 106 ms | 38 ms; 68 in their worst second until the end |
| a worker with 50 tasks is killed | 390 ms | 344 ms | 70 ms |
| the same at `58067d9` | 525 ms | 406 ms | 77 ms |
| `--kill log-node` | 176 ms | 176 ms | 92 ms |

The earlier runs are from one 32-core machine, on which other work ran too (load average 5 to 24), and one run of each unless several figures are given. Every answer
was right in every run. Commits `5e830c2` and `a0fd96b`, except where `c32575b` is named.

| `tagline bench recovery ...` | until all 50 tasks commit again | p99 of charges that avoid them | target |
| --- | --- | --- | --- |
| (200,000 events/s) | 197 ms | 13 ms | 5 s; 150 ms |
| `--standbys 1` | 178 ms | 5 ms | 1 s; 150 ms |
| `--rate 2000000 --after 25s` | 525 ms | 55 ms | 5 s; 150 ms |
| the same with `--standbys 1` | 445 ms | **166 ms, a miss** | 1 s; 150 ms |
| the same at `c32575b`, after a [change](stampede.md) for it | 186 ms | 22 ms | |
| `--job tally`: 80 MB live in each, 1,040 MB written | 2,740 ms | | 5 s |
| the same with 80 MB written; with 160 MB; with 160 MB at `c32575b` | 2,820; 3,146; 2,831 ms | | no growth with history |
| `--job tally --standbys 1`, 1,040 MB written | 237 ms | | 1 s |

| | the longest that a charge waited | p99 of the others |
| --- | --- | --- |
| `--kill log-node` | 35 ms | 7 ms |
| `--kill log-node --rate 2000000 --after 25s` | 111 ms | 44 ms |
| `--kill control-shard --log-nodes 6 --shards 2 --after 8s` | 19 ms | 6 ms |

**The stampede at peak, on a quiet machine.** `tagline bench recovery --rate 2000000 --after 25s --standbys 1`, three runs of each, in ms. The lost tasks'
new standbys are built 2 s after the crash, when the recovery is over, so that second is shown too ([why](stampede.md)).

| | until all 50 commit again | bystanders' p99 meanwhile | p99 of all while standbys are built | bystanders' worst second, until the end |
| --- | --- | --- | --- | --- |
| `a07cc8e` | 201, 205, 204 | 31, 32, 32 | 39, 64, 37 | 82, 67, 73 |
| the same, with standbys taking turns like any task | 216, 200, 194 | 54, 33, 32 | **213**, 144, 134 | **211**, 145, **404** |
| `2f5a5fb`, before either change | 223, 200, 198 | 54, 33, 27 | **1,196**, **151**, 141 | not measured; **1,974** for all charges in the first run |
| the same, on `up --worker-threads 2` | 223, 197, 427 | 35, 25, 43 | 84, 43, 142 | not measured |

The 404 came 8 s after the crash, and is not explained. The host was short of CPU in the first and third runs with two threads.

With the machine overloaded (load average 60 to 160), earlier runs missed: 1,262 ms for a log node, and a p99 of 406 ms beside a lost rack.

**The log.** `tagline bench log --failovers 3` kills a leader under 200,000 records/s. The longest waits from append to delivery were
47, 48 and 27 ms at `b0c68a8`, and 187, 52 and 132 at `5ee71b2`. `tagline bench log --selective 10000 --settle 120s` (`a0fd96b`) read 100,000 records in 47 ms from a tag that was
alone. From a tag that holds 0.1% of a 10 GB log it took 62 ms, once the nodes had grouped the slices by tag, and **335 ms straight after
writing**. The page cache was warm.

**Simulator.** At `b0c68a8`, `simulate log --seed 600000 --count 100000` had no failure.

**Soak.** `tagline chaos --seed 101 --seconds 1800 --output-retention 2m` kept every promise at `3840820`. These figures are from two earlier runs, on a busy machine. Each had 989 faults, about 1,400 appends and fences of
zombies refused, and every promise kept. Memory peaked at 665 MiB in the log and 397 MiB in the workers. Disk was flat. All nodes' files were measured
every 10 s, leaving out the first 150 s. Each cell is the mean and the most, in MiB:

| minutes | to 5 | to 10 | to 15 | to 20 | to 25 | to 30 |
| --- | --- | --- | --- | --- | --- | --- |
| soak, `2e45544` | 1,185 / 1,551 | 1,182 / 1,665 | 1,124 / 1,615 | 1,181 / 1,597 | 1,166 / 1,703 | 1,089 / 1,522 |
| soak, `63a65d6` | 1,031 / 1,278 | 1,152 / 1,573 | 1,174 / 1,528 | 998 / 1,200 | 1,051 / 1,321 | 1,137 / 1,623 |
| no faults, `63a65d6` | 1,800 / 1,964 | 1,876 / 1,960 | 1,941 / 2,065 | 1,721 / 2,040 | 1,793 / 1,912 | |

Without `--output-retention` (`a0fd96b`) the outputs are kept for seven days, and disk rose from 1.0 to 1.8 GiB. The last row is
`tagline bench billing --rate 200000 --seconds 1500 --attribution 20s --tasks 48` on `up --shards 3 --workers 4`, with the outputs altered to
`--retention 60s`. It rose by 8% in a quarter of an hour, as a shorter run had, and then fell again: a node had 13 to 17 segments, since spare ones are deleted.

## A thousand workers

**Real processes.** `tagline bench crowd --workers 1000` on the quiet machine, with the code of `cf3c706`. Every answer was right. The second and third
runs each had [one change](a-starved-crowd.md) switched off.

| | as it is | windows end all at once | without `--nice` |
| --- | --- | --- | --- |
| seconds that the machine's cores waited for their host | 115 | 5 | 17 |
| job started; a tenth replaced, ms | 1,086; 745 | 624; 710 | 605; 329 |
| needless takeovers | 0 | 0 | 0 |
| charges' p50 / p99 / longest, ms | 9.8 / 51 / 791 | 7.3 / 20 / 171 | 7.6 / 21 / 187 |
| slowest window, ms | 2,313 | 214 | 2,181 |
| cores of all processes | 12.7 | 11.6 | 11.3 |
| messages/s: the controller's node; a ledger's worker; a join's | 20,093; 533; 79 | 20,608; 550; 80 | 20,453; 547; 79 |

Once more at `58067d9`: the job started in 1,042 ms, a tenth was replaced in 539, and no takeover was needless. Charges took 8.5 / 49 / 680 ms, and the controller
0.07 cores. The first second's p99 was 627 ms, and no later one's was over 99. Under `taskset -c 0-7`, with two thirds of the cores that it needs, the benchmark
**gave no figures**: it stopped when a node refused a request for its metrics with a 503.

**Before that,** `tagline bench crowd`, once, at `0b1a526` on the quiet machine. Every answer was right at all three sizes. No process's connections,
messages or memory grew as fast as the cluster. But with 1,000 workers on 32 cores, **89 tasks were taken over needlessly**, and p99 passed 150.

| workers; shards; log nodes | 250; 16; 4 | 500; 32; 8 | 1,000; 64; 16 |
| --- | --- | --- | --- |
| events/s | 12,500 | 25,000 | 50,000 |
| job started; a tenth replaced, ms | 310; 698 | 420; 431 | 906; 1,173 |
| needless takeovers | 0 | 0 | **89** |
| charges' p50 / p99 / longest, ms | 5.8 / 13 / 119 | 6.0 / 16 / 297 | 9.2 / **212** / 1,008 |
| slowest window, ms | 195 | 266 | 435 |
| cores: the controller; all processes | 0.03; 3.5 | 0.05; 6.8 | 0.05; 14.8 |
| messages/s, of all processes | 30,893 | 62,142 | 131,573 |
| the controller's node: connections; messages/s; MB | 367; 15,853; 244 | 672; 20,863; 261 | 1,307; 29,043; 321 |
| any other node, at most | 365; 10,812; 240 | 666; 11,085; 259 | 1,321; 12,292; 308 |
| a ledger's worker, at most | 8; 213; 15 | 13; 346; 15 | 21; 648; 20 |
| a join's worker, at most | 8; 88; 18 | 13; 89; 20 | 21; 146; 20 |

On a machine with no idle core (`291caf4` with the change of `a07cc8e`), 250 and 500 workers had a p99 of 31 and 53, and **1,000 did not keep up**:
7,710 needless takeovers, and a p99 of 71 s. Every answer was right there too.

With an *idle* job on 6 nodes (`c32575b`), 1,000 workers started it in 1.1 s, and replaced a tenth of themselves in 0.3 s.

**In the simulator.** `cargo run --release -p tagline-sim -- --seed 1 --crowd 250,500,1000,2000` at `cf3c706`: the real controller, workers and log,
with a payment a second for each partition and one window closing in the ten seconds counted. Every answer was right. Work takes no time there.
The time to replace a tenth is mostly a wait for the next payment: over eight seeds with 250 workers it was 160 to 430 ms.

| workers | 250 | 500 | 1,000 | 2,000 | growth, of 8 |
| --- | --- | --- | --- | --- | --- |
| job started; a tenth replaced, ms | 20; 310 | 30; 210 | 30; 390 | 30; 390 | |
| a log node: connections | 262 | 517 | 1,025 | 2,041 | 7.8 |
| the controller's node: messages/s | 10,092 | 15,382 | 16,534 | 17,513 | 1.7 |
| any other node: messages/s | 5,459 | 5,660 | 6,279 | 7,255 | 1.3 |
| a worker: connections | 4 | 8 | 16 | 32 | 8.0 |
| a shuffle's receiver: messages/s | 105 | 139 | 208 | 340 | 3.2 |
| a shuffle's sender: messages/s | 37 | 37 | 29 | 22 | 0.6 |

[The journal](a-thousand-machines.md) has what grew too fast before, the runs that failed on a busy machine, and what would break first
at 20 million events a second.

## Planned changes

`tagline bench moves --rate R`, on the quiet machine: 3 log nodes, 4 workers, 400 tasks, attribution 20 s, no standbys. The figure is the longest that
*any* charge took, from the start of a change until the cluster was at rest. The target is 150. One run in each column; every answer was right.

At `4090bb4`, with `--rate 2000000 --seconds 60`. The load goes on until the changes are over, which took 108 to 120 s.

| | run 1 | run 2 | run 3 | with the data in memory |
| --- | --- | --- | --- | --- |
| no change | 59 | 56 | 49 | 33 |
| add a worker | 55 | 39 | 35 | 32 |
| drain a worker | 101 | 57 | 45 | 40 |
| upgrade the job: all 400 tasks, in about 4 s | 50 | 72 | 50 | 51 |
| restart each worker | 60 | 98 | 60 | 60 |
| restart each log node | 124 | 80 | 121 | 47 |
| add a log node | 116 | **274** | **1,458** | 37 |
| drain a log node | **533** | **373** | **261** | 62 |
| add a shard, and move tasks and partitions onto it | 95 | 94 | **385** | 72 |

So the target is met for tasks and for restarts of log nodes. It is **missed when replicas are copied**, and once by the change after that. Three or four
nodes share one virtual disk here. Written alone, with a sync every 2 MiB, it takes 2,200 MB/s over old blocks. It takes 1,600 MB/s of new ones for the first 13 GB, and
then 330. The cluster's files pass that size, and a new replica needs new blocks. The last column (`TMPDIR=/dev/shm`) takes the disk away, and so is not
durable; it shows what the changes themselves cost. [The journal](planned-moves.md#tracing-the-stalls) has the causes that were found and cured, and twelve runs on the way.

Before those cures:

| | 2,000,000/s, `5fb21d3` | 200,000/s, `2fae492` | 2,000,000/s, `2fae492` | 2,000,000/s, `291caf4` | the same, with the data in memory |
| --- | --- | --- | --- | --- | --- |
| no change | 44 | 23 | 149 | 39 | 40 |
| add a worker | 35 | 44 | 48 | 35 | |
| drain a worker | 43 | 30 | 54 | 43 | |
| upgrade the job: all 400 tasks, in 2.5 to 4.4 s | 73 | 28 | 79 | 54 | |
| restart each worker | 57 | 39 | 67 | **158** | |
| restart each log node | **169** | 44 | **389** | **573** | 109 |
| add a log node | **1,524** | counted below | counted below | **467** | 45 |
| drain a log node | **467** | 109 | **836** | **2,949** | 139 |
| add a shard; in the first column, also move tasks and partitions onto it | **2,736** | | | 92 | |

The first column had `--seconds 150`. A run at `0b1a526` with the default 120 s **failed** and gave no figures or verdict: the load ended before the last change did.

At 200,000 events/s the target was met even then. Nodes with a disk each are [below](#planned-changes-with-a-disk-for-each-node).

### Adding a shard

`tagline bench moves --changes add-shard --seconds 34`: 200,000 events/s, a fourth shard, and a quarter of the 400 tasks moved onto it with their
partitions. Three runs on the quiet machine, at `8f1ef1d` with the option from `5650726`. Every answer was right.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| took, s | 5.1 | 5.1 | 5.2 |
| p99 meanwhile, ms | 14.0 | 14.4 | 13.1 |
| longest charge meanwhile, ms | 29.8 | 28.3 | 38.4 |
| longest charge before, ms | 17.0 | 17.4 | 20.7 |

On a busy machine (load 40 to 49 on 32 cores, `15dd157`, `--seconds 40`) two runs gave 54.5 and **344.1** ms, after 70.7 and 86.5 before the change.
These clients retry after 10 ms. Others wait [as they are set to](../docs/kafka.md) after a change of leader, by default 100 to 500 ms.

What moves cost a job that is not moved is within the noise. `tagline bench billing --rate 1000000 --seconds 12 --warmup 3 --attribution 5s`, in turn:

| p50 / p99 ms, and cores of log and workers | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| without moves, `e30867b` | 7.2 / 67.6, 7.50 | 7.4 / 18.0, 7.24 | 7.2 / 16.6, 7.12 |
| with them, `8f1ef1d` | 7.5 / 17.0, 7.06 | 7.1 / 16.1, 7.15 | 8.3 / 22.4, 7.44 |

## What watching and security cost

`bench/overhead 2000000 2` at `2fae492`, on the quiet machine: 2,000,000 events/s for 12 s, two rounds.

| | cores, log and workers | p50 | p99 |
| --- | --- | --- | --- |
| open, and nobody looks | 8.36, 8.38 | 10.6, 10.5 | 22.4, 22.5 |
| a console open, and all metrics scraped each second | 8.39, 8.47 | 10.5, 10.9 | 22.8, 23.9 |
| secured: TLS everywhere, and SASL | 8.55, 8.60 | 13.4, 13.3 | 28.2, 28.0 |

Watching costs under 1% of the CPU. Security costs 2.5%, and 3 ms. Switched off and unwatched, they may cost 3%: under `perf` (`291caf4`, the same
load), 64 of 61,170 samples, or 0.1%, were in functions of the console, metrics, task reports, the controller or security. That misses what is inlined elsewhere.

So the commits before and after they were added were raced too, five runs of each in turn, with
`tagline bench billing --rate 6000000 --seconds 5 --warmup 1 --attribution 3s --seed 1`. No cost shows. Both nearly kept up, so this is close to
the machine's peak and not at it. The log's own TLS is older than both.

| | million events/s | CPU seconds of the whole run |
| --- | --- | --- |
| before, `c2d7edf` | 3.58, 5.85, 5.91, 5.89, 5.83 | 141, 115, 112, 113, 114 |
| after, `9123afe` | 5.86, 5.87, 5.86, 5.91, 5.91 | 115, 115, 113, 113, 113 |

## Separate machines

Virtual machines of 2 cores, each with one log node and one worker of one thread. Round trips were 1.4 to 2.2 ms, and the virtual network uses
the machines' own cores. More machines are the clients, and one judges, with
`tagline bench billing --cluster ... --seconds 70 --attribution 30s --share I/N --relay ...` ([testbed.md](../docs/testbed.md)). Their clocks agree within about 1 ms.
The hosts have other tenants, and the same run can differ by 10 ms at p50 from one set of machines to the next. Every answer was right in every run shown.

### The whole load

2,000,000 events/s on 400 tasks, over 100 machines with 100 shards. The target is a p50 under 20 and a p99 under 150. **It was met in earlier sittings, and p50 was missed by
up to 1.6 ms on the latest.** The first six rows are from that set, in the order of the runs. The older code did no better there, so we put it down to the hosts, which
took 13 to 17 s from each machine in a run. The mean of four runs against two is 0.6 ms worse, so a small loss is not ruled out.

| commit | client machines | run | p50 | p99 | worst second's p99 | longest | cutoffs: p50 / p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **`b0c68a8`** | 21 | held | **21.1** | 113 | 242 | 520 | 19.6 / 141 |
| `3840820` | 21 | held | **20.5** | 82 | 124 | 213 | 18.7 / 80 |
| **`b0c68a8`** | 21 | held | **20.2** | 68 | 131 | 299 | 18.8 / 69 |
| `3840820` | 21 | held | **20.4** | 76 | 130 | 1,491 | 20.0 / 73 |
| **`b0c68a8`** | 21 | held | **21.0** | 73 | 1,425 | 2,146 | 19.3 / 73 |
| **`b0c68a8`** | 21 | held, with the failure below | **21.6** | 84 | 578 | 1,155 | 19.7 / 83 |
| `3840820` | 21 | held | 14.8 | 76 | 122 | 242 | 14.0 / 83 |
| `3840820` | 21 | held, with the failure below | 13.6 | 45 | 206 | 436 | 13.1 / 43 |
| `d742db2` | 23 | held | 14.9 | 49 | 98 | 1,081 | 14.2 / 48 |
| `d742db2` | 23 | held, with the same failure | 16.9 | 100 | 287 | 864 | 16.1 / 115 |
| `cf3c706` | 23, 20, 23 | 20 s each | 16.8, 15.3, 16.9 | 60, 42, 50 | 104, 47, 87 | 221, 113, 148 | 15 to 16 / 39 to 61 |

The waits of 2,146, 1,491, 1,081 and 864 came when we caused no fault, and were not traced. The slowest window took 2.5 to 3.6 s, of the 5 allowed. Two more runs never
began, because one of the founding machines had been lost, and four because we started the clients too late.

**Earlier, with one consumer.** Then the judge read all outputs itself, and six to eight machines sent. With 100 shards that missed, because the *clients'* machines
were swamped. With 56 shards it was met, partly by an accident of numbers. [The journal](beside-the-leader.md#it-was-the-clients) has both.

| machines | shards | commit | run | p50 | p99 | worst second's p99 | cutoffs: p50 / p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 56 | `5fb21d3` | held | 16.9 | 51 | 115 | 15.8 / 49 |
| 100 | 56 | `5fb21d3` | 20 s | 18.0 | 47 | 54 | 16.6 / 50 |
| 100 | 56 | `5fb21d3` | held, with a failure | **20.5** | 74 | 249 | 18.7 / 62 |
| 100 | 100 | `5fb21d3` | 20 s, five times | **25 to 39** | 92 to **207** | 122 to 696 | 21 to 29 / 81 to 174 |
| 100 | 100 | `c32575b` | held | **24.6** | 75 | 125 | 20.6 / 71 |
| 56 | 56 | `03e154c` | held, four times, three with a failure or changes | 19.1, 18.4, 16.4, 18.0 | 95, 66, 74, 64 | 246, 168, 215, 124 | 15 to 18 / 65 to 100 |
| 55 | 55 | `d9199d5` | held, with a failure | **24.3** | 71 | 251 | 21.4 / 65 |
| 56 | 56 | `011589c` with `dfab8d4` | held | 17.0 | 60 | 104 | 15.8 / 54 |

Two further runs with 100 shards are left out, because the judge or a sender missed the start.

### The highest rate

![p50 against rate, at three sizes](plots/scaling.svg)

As many shards as machines. Each figure is one held run of 62 s at `3840820`, as p50 / p99, with the sizes taken in turn.

| machines | tasks | client machines | 35,000 events/s a machine | 40,000 | 45,000 | the highest within the target | for each core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 13 | 100 | 7 | 15.2 / 37 | 17.8 / 42 | **19.8 / 46** | 585,000 | 22,500 |
| 26 | 200 | 15 | 17.3 / 56 | 18.4 / 44 | **19.6 / 45** | 1,170,000 | 22,500 |
| 52 | 400 | 29 | 17.5 / 60 | **18.7 / 64** | no result: a client machine was lost | 2,080,000 | 20,000 |

So the largest has 89% of the smallest's rate for each core, against a target of 80%. Higher rates were not tried, as 19.8 leaves no room.
**This depends on the hosts.** Half an hour before, the same 13 machines gave 21 to 23 at 45,000. At `80218a8`, which had [a fault](thrift.md#where-followers-are-near)
that cost a millisecond or two, the three sizes gave 23.3, 25.2 and 25.6 there, and the largest 28.9 at 50,000.

Two earlier sittings had one consumer; [all runs, with their commits](plots/scaling.csv):

| machines | tasks | 45,000 events/s a machine | 50,000 | 55,000 | again, on other machines: 50,000 | 55,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 13 | 100 | 15.9 / 47 | **17.9 / 50** | 26.6 / 96 | 20.9 / 68 | 19.3 / 66 |
| 26 | 200 | 15.2 / 41 | **17.3 / 52** | 37.1 / 95 | 23.2 / 86 | 23.6 / 68 |
| 52 | 400 | 17.8 / 54 | **19.5 / 69** | 25.9 / 93 | 26.0 / 85 | 30.0 / 101 |

In the first sitting the highest rates within the target were 650,000, 1,300,000 and 2,600,000 events/s: 25,000 a core at every size, to within the
step of 10%. **The second did not repeat that.** Its hosts took about twice as much of the machines' time. Its 13 machines held 55,000 each in one run,
and its 56 had held 35,700 each, which is 65% of that; the rates between were not tried. The code is not the cause: at 2,600,000 in turn on one set of machines,
the first sitting's build gave a p50 of 28.8, 24.4 and 27.9, and `5fb21d3` gave 30.2, 27.1 and 26.1.

What gives way is p50, not throughput: 56 machines kept up with 3,900,000 events/s at 27 / 96, and 19 with 2,000,000 at 39 / 136
(30 s each, `011589c` with `dfab8d4`).

### A failure at peak

![latency in each second](plots/failure.svg)

On the 100 machines at `3840820`, the workers of one rack of eight (13 machines, about 50 tasks) and one log node were killed together, with no standbys.
No charge waited more than 436 ms. That second's p99 was 206, and the next one's 40. At `d742db2` the same failure gave 582 ms, and at `5fb21d3`, with 56 shards, 614.
At `b0c68a8`, on the slower machines, it gave 1,155 ms. The p99 of that second was 578, and of the next two 180 and 72.

### Planned changes, with a disk for each node

Four machines of 4 cores with three shards, at 1,000,000 events/s (`3840820`), three runs. That is past their comfort: p50 was 26 to 33 throughout.
The figure is the longest that any charge took.

| no change, seconds 5 to 24 | a log node drained, in 16 s | the 20 s after that was undone | a shard added, and tasks moved onto it, in 5 s |
| --- | --- | --- | --- |
| 124, 164, 115 | **210, 255, 261** | 106, 97, 137 | **185**, 133, 109 |

So a disk each does not cure it: a drain still adds about 100 ms to the longest wait, though nothing like the seconds seen on one disk.

13 machines at 390,000 events/s (`3840820`), once: while a log node was drained, in 4.5 s, the longest charge took 84 ms. While two shards were added and
tasks moved onto them it took **175**, though it had been 150 a few seconds before, with no change.

56 machines at 2,000,000 events/s (`03e154c`), two runs. The figure is the longest that any charge took. Slow machines alone often take it past 150.

| | before the changes | five log nodes restarted in turn, in 25 s | a log node drained, in 5.5 s |
| --- | --- | --- | --- |
| with the changes | 152, 178 | 246, 240 | 184, 128 |
| the same seconds of two runs without them | 473, 144 | 332, 201 | 159, 160 |

So the changes cannot be told from the noise here, which neither shows the target of 150 nor refutes it.

### Faults

[The audit](audit.md) has the latest runs. These timings are from `c32575b`: four machines and 3 shards, 50,000 events/s for 150 s with late, duplicate, orphan and bad input, and `--audit`. Every answer was
right, and all 7,718,784 records read the same at the end. An earlier run on nine machines, before most fixes, had the same verdict.

| fault | p99 in the worst second |
| --- | --- |
| a machine cut off for 4 s; cut off one way for 4 s | under 200 ms; 485 ms |
| a machine paused for 5 s | 586 ms |
| a clock 2 hours behind; 3 hours ahead | under 200 ms |
| power lost on one machine, dropping its unsynced writes | under 200 ms |
| power lost on all, for 2 to 3 s | 4.5 s |
| a machine destroyed, and replaced by an empty one | 528 ms |

## Other client libraries in 0.5.0

These had 400 tasks on 200 partitions, at 2,000,000 events/s. A hundred producers of franz-go had 40 / 112, 50 / 134 and 43 / 121 ms, on 9.6 to 10.0 cores.
**Latency was much higher with librdkafka 2.0 and the Java client than with franz-go.** The command is the same, and each row is one run. Those with Java had a warm-up of 16 s.

| options | latency | cores | the load's cores |
| --- | --- | --- | --- |
| `--client librdkafka` | 70 / 578 | 8.7 | 7.5 |
| `--client librdkafka --producers 100` | 264 / 2,736 | 8.6 | 15.6 |
| `--client librdkafka --producers 100 --partitions 24 --tasks 48` | 47 / 194 | 8.3 | 15.2 |
| `--client java --producers 100 --rate 500000` | 73 / 1,475 | 7.3 | 19.1 |
| `--client java` | The rate was **not held**: 1,350,000 events/s got through. | 11.1 | 12.6 |

librdkafka sends a request for each partition, and fewer partitions help it greatly. In the first Java run the producers were still working off a backlog when the timing began.
We have not traced how much of these delays is the clients' own, nor run these loads on Kafka.

## Release 0.5.0

The rest of this page is from release 0.5.0 or a build shortly before it, as that release's benchmarks page had it. Here "this release" means 0.5.0.
The load is six franz-go producers on a machine of 32 cores, unless a section says otherwise, and latencies are p50 / p99 in ms.

## Other loads in 0.5.0

These runs of 9 to 26 s are on one machine, with little state: `bench/billing --seconds 14 --warmup 4 --attribution 10s --grace 2s`, and the options below. The rate is 2,000,000 events/s unless it is given.

| options | each run | cores | goal |
| --- | --- | --- | --- |
| `--misplace`, so that every impression and click is forwarded | 29 / 54 | 12.6 | |
| `--rate 4000000 --producers 12` | 49 / 179 | 12.2 | 20 / 150: **missed** |
| the same with `--up='--worker-threads 2'` | 46 / 143 | 11.6 | The p50 is **missed**. |
| `--rate 8000000 --producers 12 --encode-ahead 2s` | 135 / 864 | 16.2 | 20 / 150: **missed** |
| the same with `--up='--worker-threads 2'` | 64 / 117 | 15.9 | The p50 is **missed**. |

## Recovery, catching up and idling

`tagline bench recovery --after 10s --attribution 10s` kills a worker with about 50 of the 400 tasks, at 2,000,000 events/s on one machine. There are no standbys, and the load comes from Tagline's own client.
The state is a sixtieth of what the default attribution holds. [Clusters](#clusters-in-050) has a failure with all of it.

| three runs in turn, in ms | until all those tasks commit again | longest that a charge waited | p99 of the other charges meanwhile |
| --- | --- | --- | --- |
| **this release** | 316, 339, 312 | 187, 223, 234 | 29, 38, 39 |
| the last release | 403, 389, 433 | 291, 283, 334 | 104, 107, 125 |

`bench/pause.py` stops all workers for 30 s at 1,000,000 events/s. In one run the job had caught up within 5 s of their return, so at seven times the live rate or more, where the goal is five. Idle, the cluster took 0.12 cores.

## Markers in 0.5.0

`tagline bench markers --ahead --seconds 10` has each writer append a marker of 48 slices every 10 ms, with a reader on each of 400 tags. Latency is from append to delivery. Each row is one run on one machine.

| options | markers/s offered | saved | latency | cores |
| --- | --- | --- | --- | --- |
| none | 40,000 | all | 2.4 / 5.7 | 3.5 |
| `--writers 1200` | 120,000 | all | 5.7 / 18 | 5.7 |
| `--writers 4000 --threads 8 --seconds 14` | 400,000 | **246,000** | 2,703 / 11,534 | 6.3 |

The goal is 400,000 with a p99 of 25 ms, and it is **missed**. Past its limit the log pushes back, and loses nothing.

## CPU for each event

`cargo run --release --example event_cost -- JOB 100 16 5` runs a job's tasks on one thread of that machine, without a log. In so short a run no visit ends, so `visits` writes nothing.
The goal is half the CPU of [the engine before it was rewritten](cost-of-an-event.md), which ran in turn and gave the same output. It is narrowly **missed**.

| job | ns an event | before | ratio of the medians |
| --- | --- | --- | --- |
| `billing` | 537, 755, 523 | 938, 1,010, 954 | 0.56 |
| `visits` | 531, 826, 539 | 913, 1,006, 1,060 | 0.54 |
| `unpaid-orders` | 1,542, 1,735, 1,504 | 2,816, 2,556, 3,134 | 0.55 |

## Kafka Streams on Tagline

The Kafka Streams peer also runs unchanged on Tagline, with `bench/billing --kafka-streams --on-tagline`. Its bills were right at 20,000 events/s, and its speed there has not been measured.

## Into Postgres

`bench/postgres --seconds 20` sends 100,000 charges/s through billing and [a sink](../docs/sinks.md), on one machine. In one run, the time from click to row was 42 / 64 ms. The goal is a p99 of 150, and it is met.

## A compacted topic's size

`tests/cases/run compacted-topic-stays-small` overwrites 10,000 keys a hundred times in about a minute, while nodes are killed and paused. `VALUE_BYTES=3000` gives the larger topic. It ran on a busy machine, with its data in memory.

| live size | size over live size, once writes stop | at its peak | one node's files, just after the writes |
| --- | --- | --- | --- |
| 1.1 MB | 1.4 | 19 | 71 MB |
| 30 MB, twice | 1.3 and 2.0 | 7.8 and 11.3 | 604 and 637 MB |

The goal is three times the live size. It is met once writes stop, and **missed while they go on**, because this load overwrites the whole topic more than once a second, and [compaction runs a few seconds behind](compaction.md#measurements).
Files shrink minutes later, and a node always has 67 MB of open segments.

## Clusters in 0.5.0

Each virtual machine ran a node and a worker at default settings, and the load had machines of its own. Their traffic passes a tunnel that takes about 1.5 cores, and round trips take 2 to 3 ms.
Each row is one run of [the load on several machines](../bench/fleet/README.md#several-machines). The job has its default shape unless tasks are given.

At 2,000,000 events/s the load is franz-go. At the higher rates it is encoded beforehand, and so is not a real client library. The runs of 75 s have an attribution of 60 s and a grace of 10 s, and the others 10 s and 2 s unless they say otherwise.

| machines | events/s | producers | seconds | latency | goal |
| --- | --- | --- | --- | --- | --- |
| 12 | [the bare path](ordering-model), at 10,000 clicks/s and with no linger | | 10 | 12.8 / 27 | |
| 12 | 2,000,000 | 14 | 75 | 25.5 / 69 | 20 / 60: **missed** |
| 12 | 2,000,000, with 400 tasks | 14 | 75 | 32.1 / 64 | 20 / 60: **missed** |
| 12 | 10,000,000 | 14 | 45 | 58.1 / 229 | p99 150: **missed** |
| 12, one of them starved by its host | 10,000,000 | 14 | 45 | 40.4 / 1,499 | p99 150: **missed** |
| 32, one of them starved by its host | 20,000,000 | 28 | 13 | 49 to 63 / 159 to 1,769 in each second | 19 / 150: **missed** |

The rate was held in all of them. The starved machine among twelve gave up its leads only after half a minute, when charges had waited up to 3.7 s. From then on the p99 was 61 to 74.
The slowest host decides the p99. In [earlier runs](starved-machines.md) at 10,000,000 events/s with this layout, it ranged from 93 to 492.
With [one shard for each node](four-shards-a-node.md) in place of four, the p50 at 2,000,000 events/s is 4 ms lower.

| fault | result | goal |
| --- | --- | --- |
| One link is cut for good, on 12 machines at 2,000,000 events/s. | The longest wait was 477 ms, and 552 ms on other machines. | 2 s: met |
| Two of those machines die with a sixth of 400 tasks, after ten minutes of impressions. | The longest wait was 990 ms. | 1 s: met, narrowly |
| The same, with standbys. | The worst second after the kill had a p99 of 198 ms. The run's longest wait was 485 ms, and its worst second came five minutes before the kill. | 300 ms: **not shown** |
| Eight of 32 machines die at 20,000,000 events/s. The run ends before replicas are rebuilt. | The rate was held, and the longest wait was 2.9 s. From 7 s after the kill, each second's p99 was 151 to 385. | 1.5 s, and 150 ms within 5 s: **missed** |
| The same, with replicas rebuilt from 5 s after the kill, on slightly earlier code. | The cluster **fell 6 s behind** while it copied, and then caught up only slowly. The longest wait was 10.8 s. | **missed** |
| The same at 13,000,000 events/s, with replicas rebuilt from the default 30 s. | The rate was held. The worst second's p99 was 1.4 s at the kill, and 3.2 s while replicas were copied, which took 14 s. The longest wait was 4.8 s. | |
| Twelve machines are offered 14,000,000 events/s for 30 s, with bids from their own producers. | They took 13,200,000, at 76 / 164. No lead moved. | |
| They are offered 20,000,000. | They took **6,200,000**, which is every impression and click and almost no bids, at 55 / 299. No lead moved. | 9,000,000 and 150 ms: **missed** |
| Three machines [lose power](power-cuts.md#on-separate-machines) at 300,000 events/s, singly three times and together four times. | Every valid click was charged exactly once, with `--io-uring` and without. | met |

The journal has the known causes for [a lost rack](four-shards-a-node.md), [a starved machine](starved-machines.md) and [the rest](twelve-machines.md).

On 220 such machines, a run of 40 s at 4,400,000 events/s from nine franz-go producers had a latency of 110 / 4,588. The goal is a p99 of 150, and it is **missed**.
All events were taken, but the joins of a few shards fell seconds behind, and a window's rows came up to 7 s late. Of the 71 machines that ran tasks, 67 had no idle time.

`simulate --machines 100,1000 --seed 1 --length-ms 300` counts packets in the simulator, at the same load for each machine. The busiest machine has 12,484 a second among 100, and 12,865 among 1,000. That is 1.03 times as many, where the limit is 1.5.

## Rescaling in 0.5.0

`bench/rescale` rescales billing at 1,000,000 events/s on one machine. The goal is to go from 100 tasks to 400 and back with ten minutes of impressions, within 30 s each way and with no second's p99 over 150 ms.
**That has not been shown,** because the present code was timed only with less state, and only on the way down, which is the harder one. Every answer was right.

| `bench/rescale --tasks 400,100 --attribution 20 --gap 22` | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| took | 13.9 s | 13.8 s | 19.1 s |
| worst second's p99 | 41 | 29 | 30 |
| longest that any charge took | 75 | 46 | 58 |

The only run with ten minutes of impressions **missed** the goal, with worst seconds of 279 ms up and 2,261 ms down. It used io_uring, and its new tasks [all read their state at once](rescaling.md#what-it-costs).

## A new parameter

`bench/upgrade` ran billing at 1,000,000 events/s. The figure is the longest that any charge took, and the goal is 300 ms.

| step | ms | from |
| --- | --- | --- |
| a new parameter for billing, which replaces all 400 tasks in 2.7 s | 247, **310** | two runs of an earlier release, with `--steps billing,tagline --warmup 15 --seconds 95` |
| `tagline upgrade finish` | 35, 42 | the same |

## SQL

### Beside Flink SQL

`bench/nexmark run SYSTEM flood` and `bench/nexmark run SYSTEM paced` give Tagline and Flink 2.2 the same [20 queries, events and client](../docs/testbed.md#nexmark), on one machine. Both are exactly-once, on a log with three replicas, with three partitions and three tasks in each stage.
Under the flood, the two had equal answers to every query in every run. Nothing judged the answers of the paced runs.

**Both goals are missed.** Tagline takes 1.5 times Flink's events per core, where the goal is 3, and fewer than Flink on four queries. On the four queries for which we have Flink's latency, Tagline's p99 is about half of it by geometric mean, where the goal is a fifth. On query 5 it is three times Flink's.

| query | Tagline: thousands of events per core-second, each run | Flink: the same | ratio of medians | Tagline: p50 / p99 | Flink: p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| q0 | 178, 187, 219 | 63, 107 | 2.2 | 8 / 13 | 33 / 55 |
| q1 | 164, 163, 219 | 67, 93 | 2.1 | 8 / 14 |  |
| q2 | 233, 251, 347 | 134, 153 | 1.7 | 8 / 20 |  |
| q3 | 340, 337, 375 | 172, 176, 179 | 1.9 | 10 / 14 |  |
| q4 | 114, 103, 124 | 63, 62, 70 | 1.8 | 18 / 26 |  |
| q5 | 111, 117, 121 | 77, 88, 94 | 1.3 | 191 / 318 | 68 / 104 |
| q7 | 72, 78, 83 | 52, 68, 69 | 1.1 | 92 / 104 |  |
| q8 | 289, 306, 342 | 192, 237 | 1.4 | 40 / 128 |  |
| q9 | 38, 40, 48 | 47, 49, 56 | **0.8** | 18 / 42 |  |
| q10 | 172, 171, 189 | 66, 77 | 2.4 | 10 / 17 |  |
| q11 | 143, 152, 236 | 77, 92, 85 | 1.8 | 95 / 244 |  |
| q14 | 211, 230, 252 | 101, 120 | 2.1 | 8 / 12 |  |
| q15 | 145, 124, 158 | 113, 113 | 1.3 | 9 / 16 |  |
| q16 | 36, 38, 43 | 48, 59, 64 | **0.6** | 14 / 24 | 66 / 106 |
| q17 | 126, 132, 151 | 73, 74, 86 | 1.8 | 12 / 25 |  |
| q18 | 56, 60, 65 | 49, 65, 74 | **0.9** | 16 / 40 |  |
| q19 | 33, 35, 40 | 36, 50, 57 | **0.7** | 24 / 58 | 66 / 142 |
| q20 | 74, 74, 77 | 56, 60 | 1.3 | 16 / 33 |  |
| q21 | 162, 146, 187 | 60, 82 | 2.3 | 9 / 14 |  |
| q22 | 181, 189, 218 | 68, 114 | 2.1 | 9 / 16 |  |
| geometric mean | 124 | 84 | 1.48 | 17 / 33 | |

**CPU** includes the log's, which is Kafka 4.4 for Flink. After a warm-up of 1,000,000 events, 2,000,000 are offered in 2 s. The systems ran in turn, five queries at a time on six cores each.
Flink's first run met a busy host, and reached our time limit after ten queries. The host was quietest in the last round, whose ratio is 1.55.
Less CPU did not mean finishing sooner: with five clusters on one disk, Tagline's p99 under the flood was 20 to 43 s on queries 7, 9, 16, 18 and 19, and Flink's 7 to 13 s. [All rows](../bench/results/nexmark.csv) are kept.

**Latency** is at 100,000 events/s, with a linger of 5 ms, four runs at a time on eight cores each. **Each figure is from one run of 4 to 6 s, and the systems did not run in turn.**
Flink's are from the search for its settings, on a busier host. Its run of all queries printed no row within our limit of 105 s, and the cause was not traced.
Tagline's windows (queries 5, 7, 8 and 11) are slow because a task passes its watermark on at most every 100 ms.

**Flink had the best settings of [a short search](nexmark.md#tuning-flink) for each load.** For CPU, it checkpoints every 3 s and uses the parallel collector. For latency, it checkpoints every 30 ms through its changelog, takes no snapshots, and uses ZGC.
Its state is on the heap, it reuses objects, and it writes only a key's last row in each checkpoint. It runs in one JVM, its state is not replicated, and its files and Kafka's were in memory, while Tagline synced to a disk. All that favours Flink.
The runs are short, which counts against it, although each JVM first runs two queries that are not counted.

### Beside Rust

`cargo run --release --example query_cost -- all 400000` runs eight of Nexmark's queries, or their main parts, in SQL and on the Rust API. Both get the same events on one thread, without a log, and must give equal results.
The goal is at most 1.5 times the CPU of Rust. The mean meets it, and two queries do not.

| query | does | SQL's CPU over Rust's, in three runs |
| --- | --- | --- |
| q1 | computes a decimal | 1.12 to 1.14 |
| q2 | filters | 1.13 to 1.21 |
| q5 | counts in hopping windows | **1.63 to 1.67** |
| q9 | keeps each key's best row | 1.28 to 1.38 |
| q11 | counts in sessions | 1.39 to 1.46 |
| q17 | upserts seven aggregates | **1.70 to 1.81** |
| q20 | joins | 0.93 to 1.09 |
| q22 | splits text | 1.35 to 1.45 |
| | geometric mean | 1.33 to 1.34 |

These are from a busy machine and a build without link-time optimization. In q9 and q17, SQL writes only a key's last row of each turn, and the Rust job writes all. [The journal](sql-speed.md) has the figures without that.
SQL adds 15% to 19% to the CPU time of building the libraries in a clean release build. Its share of the final link has not been measured.

## The main job in 0.6.0

`bench/billing --seconds 110` runs on one machine, with an attribution of 60 s and a grace of 10 s. The three builds ran in turn, three times each, and all held the rate.
`--tagline PROGRAM` chooses the build. The first working version has no grace, so it also needs `--grace none`.

| build | each run | worst second's p99 | cores | host wait, s |
| --- | --- | --- | --- | --- |
| 0.6.0, at `b2af60c6` | 16.8 / 67, 17.3 / 79, 17.1 / 76 | 128, 155, 221 | 8.5, 8.9, 9.0 | 1, 5, 1 |
| 0.5.0 | 18.9 / 123, 15.2 / 88, 15.7 / 84 | 297, 245, 195 | 9.8, 9.5, 9.4 | 2, 1, 2 |
| the first working version, `c53db28` | 281 / 954, 283 / 901, 235 / 578 | 1,393, 1,262, 823 | 7.4, 8.0, 7.9 | 3, 19, 3 |
| target | 12 / 30: **missed** | 100: **missed** | 7: **missed** | |

By the medians, 0.6.0 has 0.87 of 0.5.0's p99 and 0.94 of its cores. Its p50 is 1.4 ms higher, which is within the range of 0.5.0's, and its workers take 2.5 GB of memory against 2.2.
The p99 comes from spells in which this machine's disk is slow for any writer. [The journal](where-the-time-goes.md) has the time of each phase, and runs of 130 s.

One run of 100 librdkafka producers at `9b13d858` had 68 / 164 on 7.3 cores. At `2c866353`, the join of `bench/takeover` fell up to 42 s behind over six kills.
