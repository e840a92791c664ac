# Slices are made cheap, and a node keeps one thread

A slice has a header of three bytes, is applied in batches that are grouped by tag, and is indexed on the node's own thread. Writers that
overload a shard are held back by a congestion window. We tried a node's sockets on other threads, and that was slower.

The marker storm now holds 120,000 markers a second, and saves 160,000 to 179,000 when it is offered more. **Its p99 at 120,000 is 17 to 22 ms on
the best host that we had, so the target of 15 is missed.**

## The problem

The storm broke at 80,000 markers of 48 slices a second, and past that it could stop answering. A profile showed no single culprit: every
pass over the slices looked up the tag and waited for memory.

Figures are from `tagline bench markers --ahead --writers 1200`, in runs of 7 to 20 s on 32-core machines that ran nothing else, and are p50 / p99 in ms.
"Most" is the markers saved a second with `--writers 5000 --threads 6` and the data in memory. Each table is of one host. Hosts differ by a
factor of two or more, so compare only within a table.

## What we kept

- **Short headers** (`record.rs`). A marker of the storm takes 1,300 bytes instead of 1,924. A slice still counts for 16 bytes against the
  limits, which so go on bounding the work that one entry makes.
- **Deliveries are packed as they are gathered** (`packed_slices.rs`). A tag's next slice has a head of 9 bytes instead of 54.
- **A fixed form for the index in memory** (`store/src/index_entry.rs`), of 12 bytes, which the node's thread writes at once. This removes the
  [job that sorted slices](hot-path.md). Under overload that job fell behind, and the thread then both listed and packed each slice.
- **Batches by tag** (`shard/apply_batch.rs`). A tag's state, subscribers and index are looked up once for up to 8,192 slices. A reader sorts what it is sent.
- **A congestion window** (`client/congestion.rs`). Without it, writers in the simulator sent 80 MB to save 0.96. The test now allows four times what is saved.

With only the first two (`48e120c`), one host saved 112,800 of 120,000 in memory, and **fewer the more it was offered**: 89,100 of 200,000,
and 75,700 of 500,000. On another, with the data in memory:

| | at 120,000 | log's cores | most |
| --- | --- | --- | --- |
| all but the batches (as `6b1aca8`) | 140 / 872 | 3.9 | 155,000 |
| **with batches** (as `45fc051`) | **9.3 / 28** | 3.8 | 179,000 |
| and two threads for sockets (as `2a54fe7`) | 31 / 67 | 4.8 | 174,000 |

## What failed

**Sockets on threads of their own.** Reading, checksums, decoding and writing moved to two other threads. It lost in memory, as above, and on
disk: 22 / 46 with 5.1 cores, against 12 / 29 with 4.1. `bbbf7ed` removes it.

**Sending before followers apply** (`e2e8e80`). We expected a third off the latency, since no commit waits for a follower to apply. On disk it
gave 5.8 / 21.6, against 5.3 / 18.4 without, in one run each. It was removed.

**Linked lists for a batch's groups.** Following them was two thirds of the samples in draining a batch. A counting sort replaced them, and
was not raced by itself.

**Letting a subscriber overdraw its credit by a batch.** The test of a stuck reader failed. A share that does not fit is now given back.

Our first guess was that a slice would cost about 50 ns of the thread. It costs 115 to 130.

## Where it stands

| host | run | held | p50 / p99 |
| --- | --- | --- | --- |
| the best | 120,000, on disk and in memory | yes | 5.3 / 18.4; 5.2 / 17.0 |
| | 40,000, on disk | yes | 2.2 / 6.7 |
| a slow one | 120,000, three runs on disk | two of them | 161 / 2,310; 12 / 35; 18 / 363 |
| | 150,000, on disk and in memory | yes | 27 / 137; 24 / 127 |
| | 180,000, in memory | no: 174,800 | |
| another slow one | 120,000 for 60 s, on disk | yes, in 559 to 625 MB | 10.7 / 48 |
| | 120,000 for 9 s, four runs on disk | yes | 178 / 3,162; 29 / 76; 17 / 63; 12 / 31 |
| | 500,000 for 20 s, in memory | no: 162,000, with no election | |

The two runs with a p99 of seconds were each the first on a fresh machine. In the last row the three nodes' memory grew from 1.3 to 2.5 GB. Each
queue has a limit, but we did not run long enough to see the sum level off. No slice was lost or doubled in any run.

Billing at 2,000,000 events a second, in two runs of 10 s each, had 16.9 / 48 and 14.0 / 26 at `94357e4`, and 14.8 / 28 and 13.1 / 24 at `bbbf7ed`.
We did not record the log's cores.

## What is left

- Each cut stops the thread twice, for 1.7 and 2.3 ms on average, 1.4 times a second. We take that to be the cloning and freeing of 16,000 runs of the index.
- Filing a cut still unpacks the index and packs it again, on another thread.
- Applying shards side by side on several threads was not tried. It is the next thing to race, since applying is over half of the thread.
