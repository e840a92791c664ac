# What is held only for the grace costs disk, and little memory

**Decision.** Blocks that the watermark has passed go to the worker's cache whatever its budget. Their fingerprints follow in about eight runs, of which memory keeps only
Bloom filters. Such an entry takes about 3 bytes of memory where it took 31. A takeover still reads 4.4 bytes for each.

## The problem

The default grace makes billing's state seven times as large. Blocks stayed in memory up to a budget of most of the machine, and the index always did. Every impression
looks its id up first, so absence must be known without a read.

## The options

Only the last was built. The figures of the others are worked out.

| option | why not |
| --- | --- |
| Move only the blocks | The index and the blocks' summaries leave 8 bytes a key: 16 GB for an hour at 2,000,000 events/s. |
| Move whole parts of the index, with no filter | Every impression would read 4 KiB. |
| A filter for each sealed index | There are over a hundred, so a lookup would miss the processor's cache as often. |
| One run, merged again and again | One probe, but each fingerprint would be written eight to sixteen times. |
| **A run for each eighth of the least age** | About nine probes whatever the grace, and each fingerprint is written once. |

A run is made from the index in memory one part at a time, so no turn is long. Nothing is cold until a quarter of a store's blocks are, so a short grace never touches the cache.

## What it gives

`cargo test --release -p tagline-stream --lib figures -- --ignored --nocapture` holds one partition's impressions, at 3,000 a second. A grace of 0 stands for the old way, with everything in memory.
The figures are for each entry that is held, cold or not.

| attribution + grace | memory | cache | reads of the cache | a takeover reads | and takes |
| --- | --- | --- | --- | --- | --- |
| 60 s + 10 s | 31.2 B | none | none | 1.0 MB | 14 ms |
| 660 s + 0 | 30.5 B | none | none | 8.9 MB | 205 ms |
| 60 s + 600 s | 6.0 B | 30.5 B | 0.016 | 8.8 MB | 106 ms |
| 600 s + 0 | 31.1 B | none | none | 8.2 MB | 210 ms |
| 4,200 s + 0 | 30.8 B | none | none | 55 MB | about 1 s |
| 600 s + 3,600 s | 7.1 B | 28.1 B | 0.019 | 55 MB | 797 ms |

The times are from the first version, on a machine with a load of 46 on 32 cores, and leave out the network. Later runs of the last row took 527 to 875 ms.

## On a whole cluster

At 500,000 events/s, workers peaked at 1.50 GiB with a grace of ten minutes, and at 1.19 GiB with ten seconds. Every answer was right. [The benchmarks](earlier-benchmarks.md#a-long-grace) have the runs.

Two earlier tries, on a machine with a load of over 100, ended after about 520 and 590 s, when the bids' producers were 90 s behind. The checker counts that as a violation, and found no other.
We put it down to that load. Workers had reached 1.60 and 1.76 GiB by then, with tasks being taken over in at least the second, against 1.23 GiB for the short grace. So the margin is smaller under overload.

At 2,000,000 events/s and a short grace, age, forwarding and this change together left CPU and charges' latency [level](what-the-fixes-cost.md#age-and-forwarding). We did not measure them apart.
The latest `spend` row came after 4.2 to 4.4 s, where it had taken 2.6 to 3.0 s. We have not found why.

## A takeover still grows with the grace

Seven times the keys take seven times the bytes, and about three to four times as long. We considered two ways to do better, and built neither.

- **Log the runs, and load only their filters.** That would read about 32 MB in place of 55, which still grows with the grace, and add a third to the changelog.
- **Fetch pages of logged runs on demand.** A run has 3,000 pages and each impression needs one, so the first second's backlog would ask for most of them.

The rest is owed to billing's first rule: a repeated id must find the first, whatever its own `ts`. A standby has its runs already.

## Wrong guesses

- We expected the filters' cache misses to overlap with that of the index in memory. They came after it, and took 28% of the time. Touching them first brought an entry from
  874 to 688 ns at ten minutes, and from 1,398 to 1,094 ns at an hour, in one run each on that machine. With everything in memory it was about 800.
- We took loading to be bound by cache misses, and sorted fingerprints into 64 groups first. That gave 527 ms for 569, which is within the noise. The profile shows mostly arithmetic.

## Not measured

The cache was always in memory. On a disk, and beyond the page cache, one lookup in 55 is a read that blocks its thread.
