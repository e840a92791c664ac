# A direct write-ahead log, tried again

**Decision.** The direct write-ahead log and io_uring are [the default](#the-default), and a node reads the log back into the page cache. That saves three nodes 1.1 cores at 2,000,000 events/s.
At first they stayed an option: with a copy of four times as much of the log in memory, a takeover still took **778 ms, against 318** through the page cache. The sections up to the last are from that time.

## The problem

[An earlier race](commit-path.md) found that direct writes save a click 3 ms and io_uring saves 0.6 cores. Two things kept them from being the default: takeovers took twice as long, and the tests of bad disks did not reach the ring.

## Takeovers

| option | result |
| --- | --- |
| Keep 512 MiB and 15 s of the log in memory, instead of 128 MiB and 5 s | Built. It is not enough: see below. |
| Have the kernel read each megabyte back into the page cache after it is written | Not built. It would reach as far back as a cached log, and take none of the process's memory, but would add a read of every byte to the disk's load. It is the next thing to race. |
| Read a task's cold pages in parallel | Not built. By our estimate fifty tasks need tens of thousands of scattered pages, which is over half a second on this disk. |
| Renew a task's small stores sooner, so that a replay is shorter | Not tried. It adds bytes to every changelog. |

These are single runs on a 32-core machine that ran nothing else. Billing is `bench/billing --rate 2000000 --producers 6 --seconds 14 --warmup 4 --attribution 10s --grace 2s`, and
recovery is `tagline bench recovery --rate 2000000 --after 12s --attribution 10s`. The two were timed on different hosts and commits.

| write-ahead log | p50 / p99, ms | the nodes' cores | the nodes' memory, MB | recovery, ms |
| --- | --- | --- | --- | --- |
| cached, on threads | 18.4 / 56 | 5.3 | 650 | 318 |
| direct, through io_uring | 16.0 / 36 | 4.5 | 2,424 | 778 |

A direct log on threads recovered in 615 ms, in a run that had no cached one beside it. We made the option the default on that figure, guessing that the cached log had become slower too. It had not, and the default was changed back.
On twelve machines with ten minutes of state, the tasks of a lost rack replayed from a direct log for about 4 s.

We did not count the copy's misses, so the cause is not proven. A small store is renewed only after 24 times its size has been logged, and we think that reaches further back than the copy.
The copy also fills with what no takeover reads: published batches, the shards that the node only follows, and the padding of each sync. Even at 200,000 events/s the three nodes came to 1,600 MB.

## Reaching the ring

The tests slow, hang or fail `fdatasync` and `pwrite`, by preloading or by `strace`. Instead of teaching each of them about io_uring, one preloaded library (`testbed/src/chaos/visible_ring.c`) holds each submission back
until a thread has made those two calls on its file. With the ring in use, five cases of hung disks, the power cuts, `tagline chaos --sick` and the audit's `stall_fsyncs` and `fail_calls` passed.
Setting `TAGLINE_IO_URING=1` runs any of them that way. CI does so only for the power cuts.

## A third race, with reading back

With [one beat](one-beat.md) there are fewer syncs, so we expected io_uring to gain too little to keep. **That was wrong, so it is not deleted.** We also built the read-back from the table above, as a trial:
a thread asks the kernel to fetch each megabyte of the log once it is written, and no copy is kept in the process.

These are single runs on 32 idle cores, with the beat, and every answer was right. Billing ran in the job's own shape at 2,000,000 events/s with `--attribution 10s --grace 2s`, and its figures are medians of 4 to 16 seconds.
Recovery is `tagline bench recovery --after 12s --attribution 10s`.

| write-ahead log | p50 / p99, ms | cores: nodes + workers | recovery, ms | the nodes' memory then, MiB |
| --- | --- | --- | --- | --- |
| cached, on threads | 15.1 / 26, 15.7 / 26 | 3.73 + 2.16, 3.14 + 2.16 | 308 | 675 |
| direct, through io_uring | 13.4 / 25 | 2.28 + 1.92 | 625 | 2,320 |
| the same, and read back | 14.5 / 22 | 2.53 + 2.18 | 344 | 678 |

At 200,000 events/s, io_uring took 1.68 + 0.71 cores at 10.4 / 15 ms, against 1.88 + 0.75 at 10.9 / 16. Work that the kernel's own threads do for a ring is not in these figures.

Reading back cures takeovers, and could replace the copy in memory. Its price is that the disk reads 160 MiB/s beside the 230 that it writes, which matters where both come from one allowance.
It is not in the product yet, and the default is unchanged, because every test of a bad disk must first pass with the ring.

## The default

The ring and the read-back became the default, and the copy in memory was deleted. These are runs of `bench/billing --phases` at 2,000,000 events/s with 400 tasks, of 130 or 140 s. Every answer was right.
The first two ran in turn on one machine, and the third on another, whose disk had longer [slow spells](where-the-time-goes.md#who-makes-the-slow-seconds).

| write-ahead log | the median second's p50 / p99, ms | the run's | the nodes' cores | their memory, MB |
| --- | --- | --- | --- | --- |
| cached, on threads | 18.4 / 32 | 18.7 / 77 | 5.4 | 779 |
| direct, through io_uring, with the copy in memory | 16.9 / 27 | 17.1 / 62 | 4.0 | 2,526 |
| direct, through io_uring, read back without a limit | p99 34 | 20.7 / 139 | 4.3 | 816 |

Half of the saving is the filling of the page cache for each new segment, which took 0.7 cores, and half is the threads that wrote. The kernel's own workers took about 0.2 cores beside the ring, which no figure here includes.

One build then changed its setting with each second, in the job's own shape. Each figure is the median of four seconds.

| | p50 / p99, ms | the nodes' cores |
| --- | --- | --- |
| through io_uring, read back | 14.3 / 23 | 2.56 |
| the same, not read back | 14.4 / 23 | 2.63 |
| direct on threads and read back, as where io_uring is refused | 14.6 / 23 | 3.10 |

With 400 tasks that race was spoilt by slow spells. It suggested that reading back costs up to 2 ms there. In one pair of runs, `tagline bench recovery --after 12s --attribution 10s` took **398 ms, against 326** with a cached log.

The third row of the first table read 160 to 190 MB/s throughout a spell in which the disk could hardly keep up with the writes. So the thread now waits for each piece of 256 KiB, and leaves pieces out when it is 8 MiB behind.
What it leaves out is fetched a megabyte at a time if a takeover needs it. That limit was not timed by itself, nor was a takeover after a spell.

| considered | why not |
| --- | --- |
| Reading back at the idle priority of the disk's scheduler | A takeover that needs a page would wait behind such a read, for up to ten seconds on a busy disk. |
| Dropping old segments from the cache | The log is regrouped into tables after two minutes, which would then read it from the disk a second time. |
| A larger copy in memory | It would take gigabytes of each node's own memory, and the kernel could not reclaim them. |

With the ring as the default, 23 cases of hung, unreadable and full disks passed, as did the power cuts, `tagline chaos --sick`, and seven runs of the audit with faults of the disk. One case had to be given the preloaded library.
Cases that slow syncs with `strace` alone set `TAGLINE_IO_URING=0`, and so still test the cached log.
