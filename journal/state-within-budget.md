# State within a budget, of every kind

Three decisions complete [state on demand](state-on-demand.md). A successor reads an index or a block by its bytes, and not by its markers. The index of fingerprints
goes to the cache too when memory is short. And timers and windows overflow to blocks like tables, without ever making an event wait.

## Reading by bytes

**The problem.** A block came with all the markers that had a piece of it. After a catch-up, in markers of 330 KB, successors read 16 MB for 17.5 MB of state
([the audit](audit.md#the-seventh-round)). Writing the test for the fix showed two more ways to read most of it. A last marker that belonged to a staged commit did not say where the recent
ones start. And an index had at most 256 blocks, so commits of 2.4 MB outran the indexes: 29.5 MB were read of 48.

**The options.** We built only the last.

- Keep markers small. That costs most in a catch-up, and one step can be of any size.
- Read from a block's first byte to its last, and parse the cut markers. A block that straddles two large markers would still cost much of both.
- Record the ranges of bytes that each block and index took, about four bytes for each piece. A subscription names those, and the store reads only their pages. Nothing is parsed, and the block's checksum
  says whether the bytes are right.

The audit's test, in its first form again, now moves 3.2 MB for those 17.5 MB (3.5 MB once timers and queues had blocks). A full-size join task reads 9 to 14 MB at a takeover: 7 MB of indexes, and the
recent markers. Loading takes about 0.1 s of a core for each million keys, mostly in misses of the processor's caches.

**What failed.** A node cuts a slice by moving its `bytes_before`. The check for holes compared whole marks at the end of a tag's visit to a shard, so it took a block that was written before a move and after
the return for damage, for ever. Seed 64 of `simulate rescale` found that.

## Where the memory went

56 million impressions had taken 363 and 385 MiB on workers of 300. This is one worker's share, with 12 join tasks. The index is counted, the process and the allocator's waste are measured apart, and the rest is worked out from sizes.

| | MB |
| --- | --- |
| the index, at 6.3 bytes a key | 175 |
| open windows, buffers and all else that a task has | 40 to 50 |
| the process before it has tasks | 22 |
| what is known of each block | 23 |
| half-used huge pages, with four threads | 30; now none, since a budget under 1 GiB does without them |
| the allocator fits 15 pages of 4 KiB in 64 KiB | 12; now 1, with pages of 2 KiB |

That fits, but by luck: nothing could give way once the blocks had. So now the index does.

- **Paging it,** with a read and a write for each insert, would write 4 KiB for every new key.
- **Fewer bits an item** would save a quarter at most, and move the limit without removing it.
- **Whole parts, which never change in the cache,** is what we built. A part keeps one page in memory for later items, and is merged when that is full. A lookup usually reads 4 KiB once.
  An index can so shrink to about a byte a key, and comes back by itself when there is room.

Freed pages seldom leave the process, so a rule that frees until the process shrinks would send every index to the cache. Instead indexes stop growing at 90% of the budget, and give way by the cube of how near the limit is.

| `bench/budget` | peak MiB of the two | of the third | takeover | p50 / p99 with all state held |
| --- | --- | --- | --- | --- |
| 24 partitions, indexes spill (`3c00004`); a machine with a load of 46 | 272, 272 | **315** | **2,363 ms** | 8.9 / 20 |
| and memory is measured every 10 ms after new duties (`293e9a8`); a load of 64 | 272, 271 | 287 | **2,555 ms** | not kept / **399** |
| 12 partitions, and indexes give way gently (`054a8d5`); a quiet machine | 259, 260 | 269 | 1,382 ms | 8.6 / 15 |

The first two kept input for 10 s. Three things differ in the last, so it does not say which mattered, and 24 partitions were not run on the quiet machine. In the first two the third worker moved part of its index to the cache
while it was loading it, and each key then cost a read. We take that for the main reason why they were slow.

**Wrong guess.** We thought that counting what stores allocate would be enough between two measurements. But a takeover fills the whole budget in under a second, a third of it with what no store counts,
and an idle worker was measured once a second.

## Timers and windows

They need an order by time, which blocks did not give. Now an entry's due time is its expiry, and each block's summary has the earliest, so the blocks form the back of a priority queue. The latest entries leave first,
and a block comes back whole when it is due.

A table must find an entry before it changes it, so its events may have to wait. An agenda need not: a window has a `merge`, and a timer that is set twice is one. So a change starts from the default, and is merged with the stored part
when it leaves memory or falls due. The path of an event is as it was. Queues, sessions and interval joins announce their keys, also for timers, so every built-in operator starts from indexes.

150,000 timers and as many open windows take under a fifth of their encoded size in memory when there is no budget for them, and a takeover reads under half. We did not measure what such a job's speed is.

## Still so

- An event that waits for a block holds up the other keys of its task for that round trip.
- A task that stops after one huge commit has no index for it, so its successor replays that commit.
- The controller does not know workers' budgets. A worker that gets too much now slows down where it used to run out of memory.
