# What an event costs a task: a quarter less, and far from the floor

Operators are no longer polled between events, a batch is decoded ahead of a process so that its lookups overlap, and JSON and stored values are read a word at a time.
On one quiet thread, billing went from 1,000 to 798 ns an event, `visits` from 1,571 to 981, and `unpaid-orders` from 3,082 to 2,283.
The goals were half for each example, and 1.5 cores for billing's workers at 2,000,000 events a second. **Both are missed.** Those workers take 4.6 to 5.6 cores.

## The problem

Billing as one fused loop takes 180 ns an event, and workers took about 3,000. A cluster's profile mixes the cost of events with that of rounds, so we first built
`crates/billing/examples/event_cost`. It runs a job's real tasks on one thread with no log, at 10,000 events a second for each partition, and prints a digest of the output.
The digests of the old and the new engine were equal in every run below.

## Results

These are ns an event on 16 partitions, from three runs in turn on a quiet machine. Before is `6a15c382`, and after is `d39f67b2`, which also has the cheaper commits of
`b313d6ab`. The runs simulate 6 to 12 s, so state is small.

| job | events a turn | before | after |
| --- | --- | --- | --- |
| billing | 3 | 1,820, 1,858, 2,443 | 1,347, 1,406, 1,638 |
| billing | 100 | 943, 1,000, 1,209 | 721, 798, 1,122 |
| billing | 1,000 | 836, 933, 970 | 651, 674, 779 |
| visits | 100 | 1,493, 1,571, 1,911 | 981, 969, 1,226 |
| unpaid-orders | 100 | 2,864, 3,082, 3,776 | 2,102, 2,283, 2,562 |

These are instructions an event, by callgrind, on two partitions.

| job | events a turn | before | with the first five changes below | with all of them |
| --- | --- | --- | --- | --- |
| billing | 3 | 10,694 | 8,111 | 7,795 |
| billing | 100 | 7,157 | 5,355 | 5,482 |
| billing | 1,000 | 6,799 | 5,049 | 5,232 |
| visits | 100 | 13,754 | 8,751 | 9,157 |
| unpaid-orders | 100 | 18,750 | 12,916 | 14,170 |

The last column is higher because prefetching takes instructions, and because less of the encoding was inlined. Some of that inlining has since come back, and was not counted again.

## What each change gains

The changes were not timed one by one. These figures are differences between the profiles' functions, and are rough.

| change | gain for each event |
| --- | --- |
| **Flat JSON.** Billing's reader moved into the engine. It compares expected names as constants, takes digits eight at a time, and serves `Source::json`. | 400 instructions in billing, and 600 in `visits` |
| **Postcard's bytes without its loops** (`state/src/encoding`). A property test holds both directions to postcard, on damaged input too. | 250 in billing, and over 1,500 in `unpaid-orders` |
| **No polling.** An operator watches the clocks that it reads, and the least of several clocks watches only the lowest. | 450 in billing |
| **Cheaper lookups.** Empty tables answer at once, a batch keeps the slots that its prefetch found, and hex ids are packed by words. | 600 in billing |
| **The sorter merges runs,** and allocates nothing for a usual event. | 1,000 in `unpaid-orders`, whose allocator fell from 10% of the samples to 2.5% |
| **Decoding ahead.** Up to 48 records of several slices are decoded, and shown to `Process::prefetch`, before the first is handled. | The join's index fell from 4.7% of the samples to 0.9%, but the preview takes about 3%. With state this small it is nearly a draw. Full state was not measured. |
| **Stores report their changes,** and cursors are found without hashing their encoded keys. | About 1,500 instructions for each turn |

Deleted: the poll of every operator before each event, the two walks over all stores in each turn, the walk over a process's stores at the end of each turn, and billing's private JSON reader.

## Watermarks that nothing waits for

Every join told every ledger its watermark ten times a second, because [any process may read it](bugs/watermark-never-comes-after-a-shuffle.md). With 200 of each that was 328,000 slices a second.

| option | why not, or why |
| --- | --- |
| Send none unless a process asks | It brings that bug back for released jobs, and changes their shapes and the numbers of their stores. |
| Send it with the events | A receiver needs the least of all senders, and some never send it an event. |
| **Send it once in a millisecond for each pair of tasks** | It is 1,000 slices a second at any size, and nothing stored changes. Such a process sees a watermark that is up to 40 s old at 400 tasks. |

## Why operators still pass single events

They have since been [given batches](operators-take-batches.md).

We planned to pass columns of borrowed fields from operator to operator, and did not build it. The closures between operators were about 450 of billing's 7,157 instructions, and copies another 200.
A job's closures take owned values of its own types, so borrowing needs another API. Batches would also change the order in which two branches reach one sink, and the watermark that a process sees at each event.
So batches exist in two places where no result can tell: ahead of a process, and in front of a window's panes. Columns can enter as one event that holds many rows, or behind the trait `Intake`.

A store that lacks a block which was not announced still unwinds the task's stack, since `Table::get` cannot return an error without breaking every job.

## Why `spend` rows come later than in the last release

They come about a second later. Since keys are [checked](forwarding.md), a partition's panes wait for the watermarks of all partitions, which takes a report and a summary, each sent once in 200 ms.
With 400 tasks and commits that take no time, the rows came 1.46 s after the closing event with that check, and 1.11 s without it. Two real commits come on top. The rest of the second is not explained.

## Wrong guesses

- We expected time to fall with instructions. A quarter fewer gave no measurable gain on the busy machine, where the shared cache holds nothing. The profile is flat, and most of its lines are first touches of a task's memory.
- Sampling under load misled twice. One run showed the new engine 14% slower than the old.

## What is left

A real worker takes about 2,400 ns an event, three times this measure. In a profile at 300,000 events a second on a busy machine, the crates `state`, `dataflow`, `billing` and `batch` had 43% of the task threads' samples.
The kernel had 15%, copying and allocation 11%, and tokio, the log's client and `worker` 11%. Generic library code, which we did not attribute, had 19%. No function of ours had over 2%.
Halving that needs fewer and larger tasks in the cache at once, or counters that are not logged with every marker. Events that come through a shuffle or a sorter are not previewed,
which leaves a seventh of `unpaid-orders` in misses of its table and timers. How fast a job catches up on a cluster was not measured.
