# Operators take batches: they run ahead where nothing can tell, and are released in order where something can

A source's events go through the operators without state as a batch, wait in front of the others, and are then released in the log's order. Sources read fields straight from [columns](../crates/batch/src/columns/mod.rs).
No job's code, results or stored bytes change. Billing went from 5,482 instructions an event to 3,541.
**The goal was 2,000, and is missed.** Against `6a15c382`, `visits` and `unpaid-orders` take about half the CPU, which was their goal. Billing takes about two thirds, and so misses it, as `daily_budgets` must too.

## The problem

[The last attempt](cost-of-an-event.md) left single events for three reasons. Closures take owned values, so borrowed columns need another API. Batches would change the order in which two branches reach one sink.
And a process must see the watermark that each event had.

| option | why not, or why |
| --- | --- |
| Columns of borrowed fields between operators | Every job would have to be rewritten. Not built. |
| Whole batches through every operator, cut wherever a deadline fires | A process can set a timer that is due at once, or fill the marker, so the cut is not known beforehand. Not built. |
| The same, with aggregates exempt from the order | An `add` that does not commute would depend on where batches end, and so on timing. Not built. |
| **Run ahead, hold, release** | Only pure closures are reordered, as they already were while an event waited for its state. It needs no analysis of the graph. |

A batch is up to 64 records of one partition, from several slices. What is held stays held across turns, so a turn can end after any event. If one operator holds the batch, it takes in one call all events up to the next rise of the
watermark. If several do, each record goes to all of them before the next. Billing's bids take the first way, and its impressions the second.
`flat_map` holds its batch, because its output has no bound, and two of its events would have to interleave with other branches. What a process, a window or a shuffle gives out still goes on singly.

## What each change gains

These are instructions an event, by callgrind: `event_cost JOB 100 2 8`, built with thin LTO. The first row is from the earlier note, whose runs may have had another length. All builds gave the same digests.

| build | billing | visits | unpaid-orders |
| --- | --- | --- | --- |
| before | 5,482 | 9,157 | 14,170 |
| 1. batches | 4,741 | 6,669 | 13,405 |
| 2. fields from columns, for bids and impressions | 4,068 | not counted | not counted |
| 3. prefetching after shuffles, and leaner stores | 3,707 | 6,208 | 11,617 |
| 4. vectorised unpacking of hex digits | 3,595 | 6,214 | 11,633 |
| 5. timers set in batches, batches through `split_late`, less upkeep, fewer rebuilds of the index | 3,541 | 5,964 | 11,756 |

Step 3 has several parts. Their gains are differences between the profiles' functions.

- A click's block is searched by one word for each entry: 80 in billing.
- A `Packed` key is copied, where serde took it byte by byte: 80.
- A batch is folded in one loop, and its pane's end is encoded once: 100.
- The sorter's table has no index, since each rank knows its slot. Its census is a queue and not a tree. Together: over 1,000 in `unpaid-orders`.
- A shuffled event's key is hashed when the event is first decoded, and that warms the process's tables a few events early. It costs instructions. That table's share of the samples fell from 7.5% to 3.6%.

These are ns of the thread's CPU for each event, on 16 partitions, from two sets of three runs in turn. **The machine had a load of 80 to 160 on 32 cores,** so the times are up to twice those of a quiet one, and only the ratios mean anything.

| job | events a turn | `6a15c382` | after step 1 | after step 5 | ratio of the medians in each set |
| --- | --- | --- | --- | --- | --- |
| billing | 9 | 1,479, 2,308, 2,023; 1,775, 1,984, 1,661 | 1,246, 1,900, 1,518; 2,266, 2,099, 2,028 | 1,374, 2,595, 1,886; 1,625, 1,725, 1,961 | 0.93; 0.97 |
| billing | 100 | 1,482, 1,607, 1,549; 1,672, 2,146, 1,479 | 1,244, 1,458, 1,126; 1,433, 1,293, 1,253 | 1,026, 1,149, 869; 1,242, 1,365, 836 | 0.66; 0.74 |
| billing | 1,000 | 866, 1,054, 1,171; 1,260, 1,115, 1,068 | 615, 624, 892; 647, 638, 673 | 672, 507, 589; 721, 766, 705 | 0.56; 0.65 |
| visits | 100 | 2,069, 2,257, 2,646; 2,947, 3,301, 2,986 | 1,142, 1,264, 1,440; 1,761, 1,481, 1,833 | 1,570, 1,118, 1,179; 1,591, 1,390, 1,410 | 0.52; 0.47 |
| unpaid-orders | 100 | 5,660, 4,529, 4,257; 6,419, 5,920, 5,801 | 3,538, 3,227, 3,234; 3,765, 4,171, 3,912 | 2,804, 2,120, 1,930; 2,100, 2,825, 2,805 | 0.47; 0.47 |

The gain of step 5 alone was within the noise. With nine events a turn, a slice has two rows, and opening its columns costs more than parsing two objects. Billing then takes 6,109 instructions, and with 1,000 events a turn 3,056.

Deleted: the previewers that passed each event down to a process and back, the closure that `timed_by` wrapped around a decoder, and the sorter's hash index.

## Costs

A rebuilt part of the fingerprint index now starts 81% full and not 88%, which takes about 4% more memory for that index. An unsorted slice of several events is decoded twice if its process has a large table.
Each `map` is compiled twice, for one event and for a batch.

## Wrong guesses

- We expected columns to remove nearly all of the 1,330 instructions of lz4, records and JSON. They removed 790. Taking four fields from a row and building the event still takes 370, mostly checks of kinds and bounds, and copies of 72-byte ids.
- The first profile was of a build without LTO, in which small library functions are not inlined. It pointed at the wrong things.
- A quick path for varints of one and two bytes did not make reading a Kafka record any cheaper, and was left out.

## What is left

The profile is flat: no function has 5% of the time. Of billing's 3,541 instructions, about 600 read columns, 1,000 keep and find impressions, 550 fold counters and 350 log them. Copies take 200, and the rest is mostly turns, markers and ledgers.
Getting to 2,000 needs operators that work on the columns themselves, with no event in between, and counters that are not logged with every marker. The second means counting bulk input again after a takeover, without repeating its other effects.

How fast a job catches up on a cluster was not measured. A backlog is read in large turns, where an event costs about two fifths of what it does in small ones.
