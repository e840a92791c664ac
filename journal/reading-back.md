# Reading back yields to a slow disk

**Decision.** A node reads nothing back while its syncs take over twice as long as usual, and makes up for it afterwards. Meanwhile a cut moves no slices.
In calm seconds it still reads back all that it writes. **The goal of half the p99 is not shown,** and the races below suggest a tenth.

## The problem

Nodes write [their log past the page cache](direct-wal.md), and read it back for takeovers. In the disk's slow spells they [wrote 250 MB/s and read 200](time-before-the-tail-work.md#the-slow-seconds).
The reader gave way only when its own reads lagged, which they never did.

## Who needs those pages

We logged each read of the write-ahead log with its distance from the log's end. The run had 48 tasks at 240,000 events/s, so each task had its usual load, and 23 were killed after 40 s.

| reader | what it read |
| --- | --- |
| The takeover | 64,000 reads of 5 KB, spread evenly over the last 300 MB, which was about 35 s. At the full rate that is over 2 GB on each node. |
| **Each cut** | A quarter of the pages since the cut before, from all over them. It moves the slices of rare tags, such as charges, into its table. |

We had not known of the second. It means that not reading back removes no work, since a cut would then fetch every megabyte within seconds. It also explains why 512 MiB in memory did not speed up takeovers.

| option | verdict |
| --- | --- |
| Serve both from the process's memory | It would take over 2 GB on each node. |
| Read only on demand | Cuts read the same bytes, in bursts, and a takeover took twice as long when that was timed. |
| Read back only the markers | They are most of the log, and are mixed with the rest in every write. |
| **Stop both readers while the disk is slow** | Built. |

## The design

- `store/src/disk/write_times.rs` compares the mean of the last 32 writes with the usual time, which is at least 1 ms. The usual time rises slowly, so a disk that is always slow gets its reading back within a minute.
- Afterwards each new piece takes along one that was left out, the newest first, up to a gigabyte.
- While over 8 MiB is left out, a cut leaves rare slices in their segments. That also saves it most of its writes. The ordinary rewriting moves them two minutes later, or sooner if room is short, so those segments are kept longer.
- A takeover during a spell, or for as long again after it, reads the missing part on demand. That was not timed.

## The races

One build switched reading back off and on with each second, and its cuts moved nothing ([the patch](a-shorter-beat.patch)). The load was 2,000,000 events/s on 400 tasks, and every answer was right.
**The host kept the cores waiting for over 700 s in each run,** so nearly every second was slow, and not only because of the disk. Figures are medians of the seconds, in ms.

| run | beat | seconds of each | a write, with → without | the charges' p50 / p99, with → without |
| --- | --- | --- | --- | --- |
| the first, on a fresh machine | 2 | 6 | 7.3 → 2.6 | The load was 7 s behind throughout. |
| | 1.5 | 6 | 12 → 4.9 | |
| | 1 | 6 | 5.9 → 3.3 | |
| | 1, and no value logs | 6 | 9.0 → 4.0 | |
| the second | 2 | 50 | 3.5 → 3.1 | 108 / 184 → 96 / 162 |
| the third | 1 | 33 | 3.0 → 3.0 | 86 / 148 → 91 / 144 |

So it halved a write's time on the fresh machine, and gained a tenth or nothing later. We guess that the host's disk thread has to supply fresh memory for each page that is read, while writes wait behind it.
None of these runs met the plain spells of a quiet host, and the rule itself was not in them.

In the third run, writing everything to the write-ahead log halved the number of syncs, from 1,355 a second to 702, and gave 83 / 139. That is too little to give up [value logs](value-logs.md) for.

## The rule at work

`bench/billing --rate 500000 --tasks 100 --partitions 50 --seconds 40 --attribution 10s --grace 2s --hold-disks 8` limits the cluster's writes for 20 s. The machine was busy, so only the counts mean anything.
In the slowest of those seconds, the build before read 30 to 56 MB, and this one mostly 0 to 22. In a second run, the thread that reads back read nothing for over ten seconds, and then caught up.

Both runs also had **one second in which queries fetched 190 MB,** about when state first expired. A few reads in a megabyte of a cold log fetch all of it. We did not trace who asked.

## What stands in the way

In the worst seconds an outsider's sync of 4 KiB takes 46 to 105 ms, and a charge three to five times that, because it needs three commits in a row on that one disk. No saving of ours shortens such a sync by half.
Fewer bytes might make spells rarer. By our estimate most are markers, which we did not try to shrink. Filing was already spread over ticks, and was left as it is.
