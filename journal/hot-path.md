# A node's one thread, in the marker storm

The job that sorted the index, and the heads of 54 bytes, have since been [replaced](cheap-slices.md).

## The problem

The storm's p50 must be within 3 ms, and at `f2b0b66` it was 3.2 to 6.2, depending on the host. Each node's logic thread was 91 to 95% busy,
two thirds of it in our code. Every node applies and indexes all 1.9 million slices a second, and pushes a third of them.

A full thread is not itself the trouble: it takes in whatever has come, so it is full at half the load too. What counts is the share that
grows with the slices. The larger that is, the longer each turn, and a marker waits for four turns on two nodes.

Figures are p50 in ms, from runs of 4 s on quiet 32-core machines. The hosts differ by almost a factor of two, so compare only within a table.

## What failed

**Doing the same work in batches.** We took the cost to be cache misses, since a tag's state is touched once in each entry. So the store
listed indexed slices and packed them once a tick, with varints that need no branch, and followers applied once a tick.

| before | all of that | and nothing held back | and followers apply at once | or each slice is packed at once |
| --- | --- | --- | --- | --- |
| 3.25, 3.87 | 4.03, 4.61 | 3.87, 3.98 | 3.71, 3.46 | 4.06, 3.81 |

It gained nothing. Packing still took about 100 ns a slice, a fifth of the thread, and now in lumps that everything else waited behind.

## What we kept

- **A job sorts and packs the index** (`store/intake.rs`). The thread only lists slices. For each 32,768, a job packs them by tag, and each
  tail takes its share in one copy. A read, a trim or a cut does not wait for the job, but does the rest itself. Taking in the job's work
  and doing that rest are now 2% of the thread's samples, where packing was 20%. The work is only moved, to 0.18 cores of another thread.
- **A slice travels with a head of fixed layout**, 54 bytes, instead of nine varints. Applying is several short passes instead of one long
  one, and a tag's first listener lies in the map's own entry. These were not raced one by one.
- **[Nothing is held back](thrift.md#where-followers-are-near) from followers that are near.**

On a slow host, each with one thing changed from the row in bold:

| | p50 | log's cores |
| --- | --- | --- |
| before, `f2b0b66` | 5.95, 6.24 | 3.1 |
| all three, and followers apply once a tick (`921233a`) | 3.49, 4.09 | 3.6 to 3.7 |
| **all three** | **3.54, 3.13** | 3.7 |

And each with one thing changed from the middle row:

| | p50 | an fsync, mean | a commit, mean |
| --- | --- | --- | --- |
| unchanged | 3.49 | 0.65 | 1.9 |
| proposals never wait for company | 3.39, 3.68 | 0.63, 0.69 | 2.0, 2.2 |
| 12 tags, and as many bytes | 2.32 | 0.66 | 1.5 |
| 12 tags | 1.70 | 0.38 | 1.1 |
| data in memory (`TMPDIR=/dev/shm`) | 1.78 | 0.03 | 0.8 |

On a better host, in runs of 12 s, the finished change took p50 from 4.38, 3.60 and 3.21 to **2.21, 2.24 and 2.56**, and held 96 tags
([the runs](earlier-benchmarks.md#the-marker-storm)).

Followers that apply once a tick saved a tenth of a core and were no quicker, so `e10a1e1` removes that. With 4 or 16 proposals in flight, or
lots of 8,192, p50 was 3.1 to 3.3, which is within the noise.

## What is left

**About half is now the disk**, which the three nodes share. A follower waits for the fsync that is under way, and then for its own. Two
fsyncs in flight would help, but recovery rests on a torn batch having no successor. Of the storm's 40 bytes a slice, 16 are its header.
On the thread, the largest item is now the kernel waking other threads.

On the slow host 96 tags still broke it, at 36,000 markers a second. We did not find what gives way first.

## Billing

`tagline bench billing --rate 2000000 --seconds 8`, once each on the same host, with followers applying once a tick:

| | p50 / p99 | cores: log + workers |
| --- | --- | --- |
| before | 13.1 / 30.5 | 4.14 + 3.97 |
| after | 10.9 / 26.9 | 4.43 + 4.01 |
| after, with one thread in each Kafka door | 12.0 / 29.6 | 4.12 + 4.03 |
| the same, and followers apply at once | 15.8 / 35.1 | 4.06 + 4.28 |

The disk was slower in the last run: 1.07 ms an fsync, against 0.86 and 0.97. Holding nothing back costs about a quarter of a core. One door
thread pays for it, as it had [twice before](bottlenecks.md), so that is now the default on 32 cores.

In the end, in three runs of 10 s each in turn, `4090bb4` took 8.18, 8.06 and 7.98 cores at p50 15.0, 14.3 and 13.2. `80218a8`, which has other
changes too, took 8.03, 8.02 and 8.23 at 13.6, 11.7 and 14.6. So billing is where it was.
