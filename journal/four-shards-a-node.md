# Each node of a middle-sized cluster leads four shards

**Decision.** A new cluster of 8 to 32 founders gets four shards for each, and each of a node's shards has another next leader. When eight of 32 machines died at 20,000,000 events/s,
the median wait was back at 100 ms after five seconds. With one shard for each node it had kept growing. The price is 4 ms of median latency at 2,000,000 events/s.
**The goal is still missed**, and rebuilding the lost replicas at that rate still puts the cluster seconds behind. [benchmarks.md](earlier-benchmarks.md#clusters-in-050) has the last runs.

Latencies here are p50 / p99 in ms, from single runs on virtual machines of eight cores. Every answer was right in all of them.

## The problem

Each of 24 machines led one first-stage shard of 833,000 events/s, and eight more led the ledgers' shards. After the loss of a rack, six machines led 1,670,000 each and eighteen were as before.
On eight machines at the same load for each, no thread of such a machine was full. Its link was: it took in 100 MB/s and sent as much, and 150 MB/s each way once replicas were being copied.
A producer's buffer is shared by all leaders, so the slowest machine sets everybody's rate.

## The options

| option | the busiest machine after the loss of one rack in four, in events/s | verdict |
| --- | --- | --- |
| One shard for each node | 1,670,000 | This is what we had. |
| Move leads by load | 1,670,000 | A shard can be led only by one of its replicas, and cannot be split. Not built. |
| Move partitions to other shards after a failure | 833,000 | It costs nothing until then. But partitions move one at a time, and nothing can return to a shard that it has left. Not built. |
| Two or three shards for each node | 1,250,000 or 1,110,000 | A quarter of the shards are the ledgers', so the machines would differ even before the failure. |
| **Four shards for each node** | 833,000 | Each machine leads three first-stage shards and one for a ledger. Each survivor takes over one of the three. |

The second column is arithmetic. With three racks, or with racks of unequal size, a survivor may lead up to six first-stage shards.
Tasks already followed their shard's leader, and a leader already hands over to the most preferred replica that lives, so only the first placement changed (`controller/src/bootstrap.rs`).
A job's default number of tasks is now shared among a machine's shards, so that it stays at about one for each thread.

## What it costs

| machines | events/s | one shard for each | more shards |
| --- | --- | --- | --- |
| 8 | 1,400,000 | 32.4 / 59, at 14,200 packets a second on each machine | two: 31.1 / 56, at 18,500; three: 33.0 / 58, at 19,900 |
| 12 | 2,000,000 | 20.9 / 36 | four: 25.3 / 44 |
| 12 others | 2,000,000 | 21.9 / 34 | four: 25.9 / 41 |
| 12 | 10,000,000 | 43.5 / 104 | four: 49.4 / 136 |

At 10,000,000 events/s a machine has about twice the packets. Where a machine can carry twice its share anyway, `--shards` with the number of founders wins those milliseconds back.

## What it gains by itself

These are each second's medians on 32 machines at 20,000,000 events/s. The rows are from different machines.

| shards | healing starts after | before the kill | 5 s after it | 12 s after it | later |
| --- | --- | --- | --- | --- | --- |
| 32 | 5 s | 51 | 938 | 4,817 | still rising |
| 128 | 30 s, which was after the run | 64 | 101 | 81 | 82 |
| 128, with the [wider window of markers](starved-machines.md) | 5 s | 65 | 162 | 3,834 | 6,128, and then falling by 70 ms a second |

So the shards cure the loss of the leaders, and not the cost of healing. That stays, because 24 of these machines have almost nothing to spare at this rate, and the weakest of them nothing.
At 16,000,000 events/s the same run held its rate, the median reached 332 ms, and all replicas were rebuilt in 27 s.

## Wrong guesses

- We expected a thread to be full on the machine with two shards. The log's was 55% busy, and the busiest task's 70%.
- The kernel spent a third of a core zeroing pages for the log's reading threads, which we took for read-ahead. It is the store preparing its next segment, on purpose.
- We thought that more shards had brought 10,000,000 events/s under a p99 of 150. On the same machines one shard for each did as well. The hosts decide that figure more than the shards do.

## What is left

- A copy may always go twice as fast as its shard grows, and all of a rack's replicas are replaced at once. A copy also yields only to latency that is above the usual, and by then the latency after the failure
  has become the usual. One node copied at 146 MB/s before it slowed down.
- Clusters of 33 to about 100 founders still get 32 shards, so some of their nodes may take over a whole further share.
