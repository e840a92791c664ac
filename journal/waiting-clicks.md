# A host of waiting clicks

An impression no longer goes through the clicks that wait for it. It takes out the one that it charges, and notes once which of the others are duplicates.
Their rows are then released 256 at a time, by a timer that is due at once.

## The problem

One impression can find 200,000 clicks waiting. It marked each of them as a duplicate in one step, which logged all 29 MB again before the first row could be seen. Once large queues
were kept in blocks, each item was also removed from its block, decoded into a slot, logged, and moved back. Then one timer wrote all the rows, 170 MB, in one staged commit.
The audit's test allows 5 s for the first row, and had failed on a busy machine.

## What we tried

The input is that of `audit/test_avalanches.py`, without faults and with a pause before the impression. The machine's load was 22 to 74 on 32 cores, so we compare the workers' CPU
time, with a standby. The first row has five runs, each made just before one of the others, which have one each.

| | CPU until the first row | CPU for the rest | a worker's peak memory |
| --- | --- | --- | --- |
| `1cbf7d5`, with all items decoded | 0.19 to 0.46 s | 1.8 to 2.9 s | 650 MiB |
| queues in blocks, and a staged commit that is copied once (`7020a12`) | 0.70 s | 2.1 s | 511 MiB |
| `retain` changes items in their blocks (`1b5c3f4`) | 0.68 s | 2.3 s | 524 MiB |
| and changes are not gathered in one growing buffer (`edf30fb`) | 0.57 s | 2.1 s | 532 MiB |
| **duplicates are noted once, and rows come 256 at a time (`f57f409`)** | **0.02 s** | **0.95 s** | **90 MiB** |

We also thought of keeping 32 MiB of each queue decoded. That would have passed this test and no larger one, and every takeover would have replayed it.

## Wrong guesses

We expected `retain` in place to be enough, and it gained nothing: it logs no removals, but each item still costs a lookup, a decoding and a fresh page.
We kept it because it takes no memory, and logs nothing for an item that stays the same. The cure was in the job, which had no need to touch those items.

## What it costs

`billing` has one more table, and an item's `reason` is only what held when the click came. An impression still reads the clicks that are *ahead* of the one that it charges.

The audit's avalanche no longer makes a staged commit. `crates/stream/tests/jobs/state.rs` still crashes a task at every step of one, but in memory and not on real processes.
