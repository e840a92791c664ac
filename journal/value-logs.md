# Large entries go to value logs, and nothing is rewritten that is about to die

**Decision.** An entry of 80 KiB or more that publishes to one stream is written to files that hold only that stream, and the write-ahead log gets a pointer. Other
files are left alone for two minutes while the disk has room. With [merged batches](accumulator.md), a replica writes 10 to 15 bytes an event beyond what producers sent,
where it wrote 48, in runs too short for anything to be rewritten. [The benchmarks](earlier-benchmarks.md) have longer ones.

## The problem

At default settings, billing's data lives for five different times: shuffled events for seconds, bids for about 20 s, impressions for 30, the changelog for the
attribution, and outputs for days. All shared one log. After 15 s a segment was mostly dead or its slices counted as scattered, so whatever still lived was copied
to a table, and most of that died a few seconds later.

## The options

| option | result |
| --- | --- |
| Wait longer before rewriting, and nothing else | It saves the copies. But two minutes of everything is about 48 GB for three replicas, all on new blocks, and it cannot help a disk without that room. |
| Punch holes in the segments | Not built. It frees space without copying, but every block is then a new one. |
| Value logs, synced before the pointer is written (`a95e847`) | Recovery is simplest. But **nearly every commit waited for two syncs in a row**: p50 was 34 to 50 ms, against 25 to 28 before. |
| Value logs, synced beside the write-ahead log, from 24 KiB (`0d3d0e4`) | p50 30, against 23 with none, in one run each. The device had 9,200 writes and 2,800 flushes a second, against 5,700 and 2,000. |
| **The same from 80 KiB, and waiting longer too** | 26.6, 23.7 and 25.5, against 23.3, 27.8 and 22.6 with none: within the noise. |
| Replicate and sync a value first, and only then propose its pointer | Not built. It alone would take bulk's syncs off a marker's path, but it needs a second way to replicate, and doubles the wait for bulk's answers. |

At 80 KiB, billing's bids go to a value log at the full rate, and its impressions stay with the markers, which outlive them anyway. Below about 1,200,000 events/s on
three shards nothing does, so a lightly loaded cluster makes no extra syncs.

We were wrong to think that one more sync would cost a few tenths of a millisecond. On these machines an `fdatasync` took 1.5 ms while the device answered each request in 0.3, and
a new file needs about three requests.

## Recovery

A batch and its values are one group commit. The next batch is not written until both are synced, so a later batch still proves all earlier ones, values included.
Only the last batch has its values checked at a restart, and it counts as torn if one is. Nothing is written to a value log until the opening's own cut is saved.
Otherwise a new segment could take the name that a torn batch points to. The store's model test writes half of its entries to value logs.

Each log gets its own table at a cut. With one table for all, a single live slice kept every segment of that cut.

## When to rewrite

- While the store could double in size, a table waits two minutes. Otherwise it waits 15 s as before, and a second when space is short.
- A table that trims have just begun to reach is left until they stop.
- Slices in a value log never count as scattered, since their neighbours are of the same stream.
- While there is room, a sync that takes a whole tick pauses rewriting for a second.
- A cut is made every 256 MiB, not 64, and a large manifest is saved less often. A fleet's producer windows make it megabytes.

## What it costs

- More is on the disk for the first two minutes of each byte's life, and a restart replays up to four times as much.
- A task's last two minutes of changelog are not grouped by tag, so a takeover reads a page for each slice.
- One partition of a busy stream that is kept for days is read at a page or two a slice. We did not measure that from a cold disk.
- With an attribution of ten minutes the changelog is still copied once.
