# Where a click waits, on one machine

**Decision.** A node sends its writes and messages before it applies anything, and applies its followers' entries last. Value logs bypass the page cache. The log's threads ask
Linux for short time slices. Clicks are no longer merged in the door unless they swamp it. In paired trials at 2,000,000 events/s, the first of these took the p50 from 25.1 to 21.7 ms
with 6 producers and from 48.1 to 36.6 with 100. The target of 10 ms is out of this design's reach on this machine: with syncs that cost nothing, the p50 is still 12 ms.

## The problem, and how we knew

[The last attempt](accumulator.md#what-is-left) ended with a p50 of 25 ms and no explanation. So we added probes, which were not kept. Each noted the age of a click, by its own `ts`, at one point
of its way. Others timed the commits and the syncs. These are medians in ms at `76aff74`, from one run of 14 s each.

| a click's age when | 6 producers | 100 producers |
| --- | --- | --- |
| the door has it | 4.7 | 10.0 |
| the door has sent it to the log | 5.0 | **23.1** |
| the join has charged it | 10.4 | 44.9 |
| the ledger has it | 15.8 | 63.5 |
| the door puts its charge in a fetch's answer | 20.8 | 84.6 |
| the consumer has that | 22.0 | 93.2 |
| *a sync takes* | *0.7* | *1.4* |
| *from an entry's arrival until it is known to be synced* | *1.9* | *6.6* |
| *from a proposal until it has been applied* | *2.7* | *10.1* |

So there are three equal steps of 5.3 ms, after the client's linger, and only 0.7 ms of each is the sync. A step passes through six threads: the task's, the leader's, a follower's, its disk's, the follower's again
and the leader's again. Each is half to four fifths busy, and whatever arrives waits for the round of work that is under way. An entry also waits for the sync before its own.

With 100 producers the load generator takes 15 cores. The log's three threads then spend a fifth of their time waiting for a core, and the disk's threads wait two or three times as long as they run.

## How we compared options

Runs of one binary differed by a factor of three, as the host came and went. Thirty runs in turn, one for each option, showed nothing but that. So one build had all the options, and every process
changed to the next one each 400 ms, by the wall clock. The table has the median age of a fetched charge over 12 or so such turns for each option. Each row differs from the first in one thing.
Differences under about 2 ms with 6 producers, and 5 with 100, did not repeat.

| | 6 producers | 100 producers | |
| --- | --- | --- | --- |
| **as it is now** | **21.7** | **36.6** | |
| entries are applied before anything is sent | 25.1 | 48.1 | as it was |
| value logs go through the page cache | 25.7 | 39.9 | as it was |
| no short time slices | 22.0 | 41.1 | as it was; with cached value logs, 24.1 against 18.1 |
| the write-ahead log bypasses the cache too | **16.9** | 39.2 | not taken: see below |
| tasks take turns in order, not by deadline | 21.3 | 44.3 | taken; in an earlier trial 53.4 against 57.0 |
| short time slices for tasks and the door too | 21.5 | 41.8 | |
| bids linger 20 ms in the door, not 10 | 23.4 | 37.3 | |
| a third proposal waits for more company | 23.1 | 36.4 | |

The first row still had turns by deadline (`ab40ade`, removed in `5ca02bd`). They let a task with one click overtake one with a batch of bids, and sent its marker first. Four trials could not agree on their sign, so the simpler code stays.

Three more things were tried.

- **Spinning** for 200 to 600 µs before a thread sleeps gave 14.2 against 15.6 ms, for 2.2 more cores.
- **A thread for each replica.** Nine nodes with one replica each show what that could give at best. A commit took 3.8 ms against 4.2, in one run each, and the p50 did not move. The threads waited for cores instead of for each other.
- **Keeping reused files for the write-ahead log** (`b1ef8ad`, removed in `11efb0d`). Alone, a synced write of 128 KiB takes 0.40 ms on a reused file and 0.76 on a new one. In billing we could not see it: the host's quiet
  stretches gave 15 to 18 ms with it and 16 to 18 without.

## Why the write-ahead log stays in the page cache

A direct write is the largest gain that we left. It takes half the CPU, and no kernel thread has to be woken to finish it. But the write-ahead log is read again. A takeover reads a page for each recent marker, and after two minutes
all that still lives is copied out, tag by tag. From a cold disk, each of those pages would be a request of its own, in front of the commits, just when a rack has died. A cloud disk allows 3,000 requests a second. We reasoned
this out, and did not measure it. Bids are seldom read a second time, and then in slices of tens of kilobytes, so their files bypass the cache. That also leaves the cache to the changelog.

The price is that a reader of a busy stream who falls behind now reads the disk. It matters only for publishes of 80 KiB or more.

The time slices need two system calls that no maintained library wraps, so `net/time_slice.rs` has the project's only `unsafe` block.

## The door

A queue sends nothing behind a merged batch until that is answered. Clicks were merged whenever four met in a partition, which a slow commit brought about, and the next clicks then waited out a whole commit: the 13 ms in the first
table. An urgent stream is now merged only above 50,000 batches a second for a shard. That wait fell to 2 to 4 ms.

**Held disks.** With the disks held to two thirds, every run had two or three seconds in which bids flooded in and charges waited over a second. We had suspected a change of leader. It was the load's heartbeat, once a minute.
Its producer also writes to other streams, so it may not be held back, and one such batch switched off the throttle for the whole queue. Now such batches have a line of their own (`accumulator/waiting.rs`).
The p99 during the spell went from 1,073 and 1,212 ms to 176. What remained came every three seconds, when each node wrote 10 MB of index and manifest in one go. Those writes are now spread out while syncs are slow,
and the throttle is a little tighter, which gave 161 on a contended host and 146 on another machine.

## Wrong guesses, and what is left

- We expected the tasks' queues to matter, since bids are seven tenths of their work. Putting clicks first among them changed nothing.
- We expected a lower `nice` to cure the waiting for cores. At −10, which needs root, 78 ms became 68.
- Two commits in a row instead of three would take off one step, or a quarter of the wait. It was not built. Offsets, stamps and verdicts are all decided when an entry is applied, so the join would work on guesses, and every change of
  leader could send a third of the tasks back to their last marker. It would not reach 10 ms here either.

## The runs before this work

These were the figures of `bench/billing` at its defaults. `bef2107` and `412a4bf` still had [a feed of their own for bids](bulk-in-tasks.md).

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
