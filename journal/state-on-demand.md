# State on demand: taking over from sealed indexes, and state beyond memory

We keep entries in blocks of 4 KiB under an index of 32-bit fingerprints, and log that index too. A successor replays only the recent markers, loads the
index, and fetches a block from the changelog when an event needs it. Blocks beyond a worker's budget go to a local file without a name.

## The problem

With ten minutes of state at 2,000,000 events/s, a lost rack made charges wait 3.55 s, because each join task replayed 78 MB. And 56 million impressions took
2.5 to 4 GB of memory, where two workers of 300 MiB leave 11 bytes for each. Every impression is checked for a repeat, so absence must be known without a read.
The changelog could grow by only about 7 bytes an impression, and `get` had to stay synchronous.

## The options

**An embedded store.** `5de52ee` races `fjall` against ours, and `ca2d62f` removes it. Tasks take turns of 14 new impressions, each looked for first,
and one click. `fjall` was spared expiry, syncs and a changelog. The machine had a load average of about 40 on 32 cores, so only ratios of CPU time mean anything.

| for each impression, with 25 tasks | CPU | changelog | written locally | peak memory |
| --- | --- | --- | --- | --- |
| 200,000 held: `fjall`, with a cache of 64 MiB | 7,150 ns | | 109 B | |
| the same: blocks | 600 ns | | none | |
| 5 million held: chunks, as before | 1,034 ns | 25.5 B | none | 39 B |
| the same: blocks | 1,024 ns | 30.6 B | none | 37 B |
| 10 million held: blocks, of which 32 MiB may be in memory | 1,424 and 1,569 ns; 1,631 and 1,526 with no budget | 30.6 B | 25 B | 13 B |

The last row is from before blocks were filled in a reused buffer, which saved a tenth, and all rows are from before the index was made of pages. `fjall` did not get through 2 million
impressions in 40 s, nor through 4 million in nine minutes with a cache of 8 MiB. We did not tune it. Its successor would still have had to replay everything.

**An index for each period,** dropped whole. It needs no merging, but every impression would probe over a hundred of them. We keep one table in memory, and only *log* it
by periods. Dead items are recognised by their block's number, so expiry touches neither the index nor any key.

**Several items for one fingerprint,** so that a write need not read. A replay could then not tell a rewritten key from a collision without reading both. Instead the last block with
a fingerprint has all live keys that have it, and the index is a plain map in which the later block wins. At 1.7 million keys, one new key in 2,500 meets another's fingerprint.

**How a synchronous `get` waits.** A read from the local cache simply blocks. For the log we considered three ways, and built only the last.

- Coroutines suspend any lookup, but fetch one block at a time, and a task that catches up needs hundreds.
- Logging the events that wait would let other keys commit meanwhile. But it reorders events, and makes a process's input a stored type.
- A process announces its keys, and events wait in order, and watermarks wait among them. All that one turn lacks is fetched at once, and the commit waits
  for it. So other keys *of that task* do wait, for one round trip to the shard that their commit needs anyway. No other task does.

**A cache with names,** which a restarted worker could use again, would have to be checked against markers, clusters and restores. One without a name needs none of that.

**Tables** keep their newest 4 MiB decoded, and the rest in the same blocks. An older entry is logged twice more when it is changed: once as it comes back, and once as it leaves
again. Timers and open windows need an order by time, which the blocks do not give, so they stay in memory and are replayed.

## What it gives

One run each, on the same busy machine, with the data in memory. Every answer was right.

| | before (`1cbf7d5`) | on demand |
| --- | --- | --- |
| longest wait of a charge when two join tasks of 1.75 million impressions are lost | 1,630 ms | 668 ms |

That is `tagline bench recovery --rate 1000000 --attribution 10m --after 25s --tasks 7 --partitions 4 --shards 2 --workers 2 --racks 2`, so each task has 25 times the
usual rate to catch up with. The two builds differ in more than this. In another run of the new one the producers were 14 s behind before the crash, and it shows nothing.

56 million impressions at 500,000 events/s on two workers with budgets of 300 MiB, with 21 join tasks, **went over the budget**: they peaked at 385 and 363 MiB. Each worker wrote about 2 MB/s to its
cache, which came to 0.8 GB. By arithmetic the index is about 200 MB. We put much of the rest down to the allocator: the index's tables grew through its size classes, and were
over-allocated for alignment. They are now made of pages the size of a block. `bench/budget.sh` repeats the run, with a takeover.

Not measured yet: that run since the change, its takeover, and a rack of 50 tasks at ten minutes of state, which is now the default of `tagline bench recovery`.

## Wrong guesses

- We expected CPU to fall, since neither growth nor expiry reads a key any more. It stayed level. A third of the time is a stall that we take to be the one cache miss of each lookup,
  and a click now searches a block.
- A cache that was damaged twice was to fail its task. In the simulator a disk that kept failing then held a task in ever longer pauses. Now the cache is given up the third time.
- With blocks of 64 bytes the simulator seldom started early. Indexes and headers made the changelog over four times the state, so everything was always being renewed.
