# Slow seconds in a ten-minute run

## The problem

With the default attribution of ten minutes, `billing` at 2,000,000 events/s had worst seconds of 122, 166 and 149.5 ms. The limit is 150, and runs of a minute
stayed under 65. The last of those was second 600, so we blamed the start of expiry. **That was wrong.** Expiry waits for the watermark, and begins at 605.

## How we found out

We ran it again beside a probe: another process, which overwrites one 4 KiB block of its own and syncs it, fifty times a second. It also noted how late its
sleeps ended, and the disk's counters. Its sync usually takes 1 to 5 ms. Every answer was right in every run.

| run | commit | the slow seconds | their worst p99 | the probe's longest sync then | p99 of second 601; the probe's sync |
| --- | --- | --- | --- | --- | --- |
| A, a fresh machine | `55add6a` | 67 to 102 | **893** | 57 | 95; 46 |
| B | `55add6a` | 380 to 425 | **586** | 144 | 78; 33 |
| C, with the data in memory | `5175c03` | none | 71 | | 11; 1 |
| D, with a build beside it for its first two minutes | `5175c03` | those minutes; 395 to 435; 490 | **469** | 56 | 17; 2 |
| E, after a `sync` | `b0c68a8` | none | 51 | | 26; 3 |

Run C does all that the others do but for the disk: ten windows close, the tables grow to 336 million impressions, and expiry and trims begin. Its p99 was 13 ms.
In a profile of another run in memory, expiry took about a tenth of a core. So there was nothing to cure in the job. There were two causes, both beneath it.

**The kernel wrote out our own program.** These machines keep unwritten pages for 600 s (`vm.dirty_expire_centisecs`). Each run began just after a build, or a copy
of the 153 MiB program. Ten minutes later the kernel wrote that out, and every sync waited behind it. In run C nothing else used the disk, and it showed
plainly: 153 MiB in one second, 600 s after the copy, and a sync of 65 ms. Run D used a program that had been copied long before, so we predicted that it would have no slow second 601.
It had none. Now `bench billing` and `bench markers` sync the disk before a long run. That changes the measurement and not the product: **a node still
waits for whatever else is written to its disk.**

**The disk has slow stretches.** Alone, with no Tagline, we wrote 64 GiB of new blocks, 2 MiB and a sync at a time:

| GiB | 0 to 14 | 16 to 25 | 26 to 43 | 44 to 52 | 53 to 63 |
| --- | --- | --- | --- | --- | --- |
| MB/s | 1,230 to 1,620 | **370 to 430** | 1,060 to 1,600 | **390 to 470** | 620 to 1,780 |

An earlier try, on a busy machine, was slow from 16 to 26 and from 39 on. The three replicas write 520 MB/s between them, of which 110 are new blocks. Runs B and D both
slowed when their files passed about 43 GB. In such a spell the disk keeps up, but a sync takes 10 to 50 ms, and a charge waits for three commits in a row.
We cannot see the host, so we do not know what makes a stretch slow, or why run E met none. It came straight after that test, which may have readied the blocks.

## What could be done about the disk

| | result |
| --- | --- |
| Rewriting yields to slow syncs | [Built and removed](planned-moves.md#the-race): it frees fewer segments, so more new blocks are needed. |
| Write over old files | [Kept](planned-moves.md#tracing-the-stalls). It cannot help while the state is growing. |
| `O_DIRECT` | [Lost](storage.md#fresh-files-buffered-warmed-or-direct), for want of a cache. |
| Keep less for each impression | [Raced](copies-or-references.md), and 85 bytes became 64. |
| A second stream for long-lived slices, which then need no rewriting | Not built. It would save about a quarter of the bytes, but no new blocks, and a marker would need two syncs. |

So the miss stands where three replicas share such a disk. In production each has its own, with a third of the load.

## Wrong guesses

- That second 600 meant expiry. Two clocks of ten minutes started together, and we knew of only one.
- That the spell in run B was a build being written out. One had ended exactly ten minutes before. Then run D had the same spell with no such build.
- That a window caused the 893 ms of run A. One did close a second earlier, and its 150 MB will have added to it. But the spell had begun, and lasted half a minute more.
  The other windows of that run cost 50 ms at most.

## The probe again, on a quiet host

Later runs of 130 s had several seconds with a p99 of 130 to 520 ms, and a disk queue of 4 to 7. So we ran the probe beside 2,000,000 events/s, and had nodes log every disk job of 15 ms or more.
**Those stalls did not come** in two runs of 49 and 38 s with `--attribution 10s`, whose worst seconds had 71 and 63 ms. Their cause is therefore still open. Short runs rewrite little, and use few new blocks.

- In the twelve slowest seconds the probe waited 6 ms at most, and no write of any log took 15 ms. So the disk made none of them.
- In four of the six in the wide shape, the load itself was 12 to 29 ms late.
- In five of the six in the job's own shape, a node took 120 to 170 ms to fill the page cache for its next segment. That usually takes about 20 ms, so the host was probably slow to supply fresh memory.
  No commit waits for that job, so this is only a correlation. A [direct log](direct-wal.md) has no such job, and its worst second was 34 ms, in one run of 20 s.

`bench/billing --timeline` now runs the probe, and a node logs each sync of 100 ms or more.
