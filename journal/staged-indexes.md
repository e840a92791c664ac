# A task starts before its indexes are built

**Decision.** A successor only sorts the fingerprints of its sealed indexes into groups, and then runs (`state/src/block_store/staged.rs`). A lookup scans its group until that has been entered.
A task with 14 million keys now runs after 0.13 s instead of 0.4. **A very busy task still falls behind afterwards**, for [another reason](#what-is-left), and `--auto-standbys` stayed off. [Scouting](scouting.md) has since changed both.

## The problem

With 65 minutes of state on [28 machines](at-full-size.md#seventy-minutes-of-state), joins ran again after 4.5 to 24 s, of which indexes took 3.6 to 21.7. By our estimate each had 28 million keys, and so 123 MB of sealed indexes.
Each fingerprint was entered as it came, which missed the processor's cache. Those of cold blocks were also written to the worker's cache before the task could run.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Fewer, larger or more parallel reads | An index is about a megabyte already, and twelve are read at once from three replicas. |
| Fetch a part of the index when an event needs it | Every new id must be shown absent, so the first second's events need all parts. |
| Keep each sealed index as it is, behind a filter | A lookup would ask over a hundred filters, and scan a megabyte for each false positive. |
| Build the index on several threads | The survivors of a lost rack have no cores to spare. |
| **Append to groups by the low bits, and scan** | One pass, and no change of format. A group is later entered within the processor's cache. |

A staged key takes 8 bytes, where a cold one ends up with 2. So staged keys count against the worker's budget, and a worker that is over it makes its runs before the task starts, as it did before.

## What it gives

`hold_cost` has the log in memory. Each cell has the three takeovers of one run, in ms. The builds ran in turn on an idle machine of 32 cores, whose cores waited under a second for their host.

| state | read | before: until a click is charged | now: until the task runs | and until a click is charged and all is entered |
| --- | --- | --- | --- | --- |
| `auto 80 3000`: 14 million keys | 63 MB | 571, 424, 368 | **142, 133, 134** | 478, 500, 480 |
| `1h 80 3000`: as many, mostly cold | 62 MB | 644, 389, 359 | **126, 119, 155** | 502, 526, 510 |
| the first, and 20 million waiting clicks | 280 MB | 2,946, 3,568, 3,976 | **650, 616, 780** | 1,969, 1,979, 2,156 |

The first charge itself was not timed apart. With waiting clicks the goal of 500 ms is still missed. `event_cost billing` took 680 ns an event before and 698 now, in the one pair that ran alone, with the same digest.

## Where the time goes

`bench/takeover --rate 750000 --partitions 1` fills one join with 28 million keys on real processes, and drops the nodes' older files from the page cache. It ran beside a second such cluster.
**The host kept the cores waiting for 261 s in 292.** Every answer of this run was right. The second cluster, with cold state, had not caught up when it was stopped after 290 s, so it has no verdict.
Nor have the two runs of the earlier build, which were stopped likewise, and whose cores waited for 964 s.

| step | three takeovers, ms | the least, by our estimate |
| --- | --- | --- |
| Replaying the recent markers | 168, 53, 77 | 15, for 6 MB |
| Reading and staging 123 MB of indexes | 570, 479, 701 | 125 from a disk of 1 GB/s, and 1,000 over a link of 1 Gbit/s |
| · of which staging, at `hold_cost`'s 9.5 ns a key | about 270 | 60, to copy them into fresh memory |
| The first commit | 21, 20, 24 | 3 |
| All of those, with a standby that keeps only indexes | 20, 23, 26 | 3 |
| **The longest wait of a charge** | **10,071, 21,807, 26,763, and with standbys 39,137 to 42,042** | |

The kills were 12 s apart, and the task never caught up between them, so those waits add up.

## What is left

**A successor with 210,000 impressions a second does not keep up, with or without a standby.** Its workers took under one core in all, so it was waiting. We found this likely cause by reading, and did not trace it.
With 28 million keys, one new id in 150 has the fingerprint of an old one, whose block is only in the log. So nearly every turn of 512 events waits for a read, and a task takes only that many in a round trip.
That lasts until the old blocks are fetched or have expired. It also fits the [first try of standbys](standbys-by-default.md#what-it-gives), which we had put down to shared threads.
The joins of the 28 machines had about 7,000 impressions a second, which is far below that limit. The cure to try is to take a much longer turn once an event of it is waiting, or to fetch all blocks in the background.

**`--auto-standbys` stays off.** It cut the takeover from 0.6 to 0.8 s down to 23 ms, and on a slow link nothing else can reach 1 s. But charges waited no less, and its cost could not be told from the backlog's:
the workers took 0.78 cores before and 0.99 with it, and 0.86 and 1.00 with cold state. A standby that is asked for with `--standbys 1` has all blocks, and so no such reads.

The 28 machines were not run again. Their slowest takeovers also met full disks and rebuilding replicas, which one machine did not show.

## Before and after, at the ordinary load

**Charges wait as long as before.** These are runs of `bench/billing --seconds 118 --attribution 120s --timeline` at 2,000,000 events/s, in this order. A worker with joins was killed at seconds 90, 100 and 110. Every answer was right.

| shape | build | indexes, ms | longest wait after each kill, ms | the median second before the kills, p50 / p99 | host wait, s |
| --- | --- | --- | --- | --- | --- |
| 400 tasks | `5e605ce1` | | 2,033, 451, 528 | 21.9 / 43 | 416 |
| | `148d7b65` | | 698, 486, 411 | 25.9 / 49 | 195 |
| the job's own, with 4 joins | `5e605ce1` | 1,014 to 1,416 | 1,221, 1,217, 1,622 | 13.5 / 21 | 0 |
| | `148d7b65` | 222 to 323 | 1,156, 1,340, 1,415 | 14.2 / 23 | 1 |

The host was too busy for the first pair to show anything, and the judge did not count the first run's rate as held.
In the second pair the join ran again about a second sooner, but both builds needed 7 s or more to catch up. That join takes 140,000 impressions a second, so this fits the limit described above.
