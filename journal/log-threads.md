# Fewer rounds, and more threads in a node

**Decision.** A busy leader proposes once a millisecond, and helper threads apply the entries of the shards that a node follows. At 2,000,000 events/s that took a click's p50 from **25.2 to 18.4 ms**, and the nodes from 6.0 to 5.3 cores, in one run each.

**The goals were missed.** The nodes were to take 2.5 cores, and the marker storm was to hold 400,000 markers a second within 25 ms.

## The problem

A node's one log thread was 85% to 90% busy at 2,000,000 events/s, and the three nodes took 3.6 cores even at a tenth of that. The thread had no spare time at any load, because it spent whatever it had on more and smaller rounds.
Two thirds of the entries that it applied were of shards that it only followed, for which nobody waits.

## The race

One build had every design, chosen by variables. Each figure is one run of `bench/billing --rate 2000000 --producers 6 --seconds 14 --warmup 4 --attribution 10s --grace 2s`, on 32 cores. Every answer was right.
The host kept our cores waiting for 3 to 7 s in each run, so differences of 2 ms, and the p99s, mean little. The cores are steadier.

| | p50 / p99, ms | the nodes' cores |
| --- | --- | --- |
| no pacing, and all applying on the log's thread | 25.2 / 72 | 6.0 |
| a round each millisecond | 22.0 / 110 | 5.0 |
| **that, and followers apply on helpers** | **18.4 / 56** | **5.3** |
| the same with [io_uring](direct-wal.md) | 16.0 / 36 | 4.5 |
| with io_uring, and a round in 2.5 ms | 18.9 / 56 | 4.2 |
| with io_uring, and turns that begin at least 150 µs apart | 20.5 / 52 | 4.4 |
| with io_uring, no pacing, and sockets free to move to helpers | 19.8 / 43 | 5.7 |

So pacing saves a core and costs no latency. Helpers save latency and cost 0.3 cores, although we had expected their large batches to save CPU. Sleeping between turns spared few wake-ups, and was dropped.

## Ways to use more threads

| option | verdict |
| --- | --- |
| A store and a thread for each group of shards | Rejected on paper. It changes the format, and shards would no longer share their syncs. |
| Apply all shards side by side between two turns | Rejected on paper. Acknowledgements would still wait for the slowest. |
| Apply as a job, and count an entry as applied when that ends | Rejected on paper. Some twenty files read the state, and each rule would have to be checked against entries that are under way. |
| **Lend the state to a queue, which any use of the state finishes first** | Chosen. No rule can tell the difference, and the simulator drops half of the jobs to show that. |
| **Move connections to helpers, only while the log's thread is full** | Chosen. [Doing so always](cheap-slices.md) had lost. Its gain by itself was not timed. |

Raft's rules read the members, the disks and the terms' history at every message. No command changes those, so a replica keeps read-only copies. In a run of chaos, the state was recalled mostly for `status`, and next for the store's survey of trims.

Our first rule moved the sockets after one period of 100 ms over 80%, and brought them back below 40%. One slow snapshot would have moved them for good. They now leave after three periods over 90%, and return once all those threads together take under a core.
A build that moved them at random ten times a second passed the cluster's tests, a run of chaos and eight modules of the audit.

## Less work for each slice

These were not timed apart.

- A leader sends a large entry from where it lies. The frame's checksum stays: it costs 0.03 ns a byte, and is all that protects an entry before a follower acknowledges it.
- Filing a cut no longer packs a busy tag's index again. By estimate that would have filled the one thread for upkeep at 400,000 markers a second. It costs about five more bytes a slice, for those tags only.
- Numbering, indexing and packing a tag's slices work on local copies of their running figures.

## The marker storm

`tagline bench markers --ahead --seconds 10`, with the data in memory, once each. That was before the last change above, and with the first rule for sockets. Earlier builds saved at most 184,000.

| offered | saved | p50 / p99, ms | the nodes' cores |
| --- | --- | --- | --- |
| 250,000 | 218,000 | 436 / 2,769 | 7.0 |
| 400,000 | 243,000 | 2,359 / 8,258 | 6.7 |
| 250,000, for 12 s at `c3de8a2e` | 244,000 | 233 / 1,573 | 6.9 |

## What is left

- **Readers that fall behind in a storm make it worse.** Each then reads a page of the log for every slice of 24 bytes. On a machine that was short of CPU, those reads took over half of the nodes' time, and only 23,000 of 60,000 markers a second were saved. The build before these changes did the same.
- The shards that a node leads are still applied on one thread, and a follower still decodes each entry there.
- A marker still waits for the sync of bulk in the same group commit. Within one shard it must, since both are in one Raft log.
- A shard's snapshot is encoded on the log's thread.
