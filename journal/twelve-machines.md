# What limits twelve machines

**Decision.** Up to 32 founders each lead a shard, every node gets as many data replicas, and a job gets up to four first-stage tasks on each shard. With these and
inputs stored as columns, twelve machines of 8 cores hold 10,000,000 events/s at a p50 of 63 ms and a p99 of 180. The target is a p99 of 150.
Bulk gets no connection of its own, and the hottest ledgers get no relays. [earlier-benchmarks.md](earlier-benchmarks.md#machines-of-eight-cores) has the last runs.

Founders have since been given [four shards each](four-shards-a-node.md), and [a starved machine](starved-machines.md) now hands over. Those pages answer questions 8 and 9, and follow up the first two items of what is left.

Latencies here are p50 / p99 in ms. Each is one run of 9 to 45 s on virtual machines whose traffic passes a tunnel. Two runs of one setting differed by up to 5 ms at the p50.

## The questions that one machine cannot answer

On loopback a packet costs a few microseconds and bytes are nearly free. Twelve machines of 8 cores took only 6.6 million events a second, with half of their cores idle.

1. At 2, 6 and 10 million events a second, what is full: a thread, the disk or the network? What are the packets for?
2. How much does the network carry, and does a small message wait behind bulk even on a connection of its own? [`link-model`](link-model/main.go) asks that without Tagline.
3. How many shards, tasks and partitions suit this size?
4. Do fewer entries in flight, sending to both followers at once, more pushes, fewer bare acknowledgements or another congestion control shorten a click's wait there?
5. With columns, 10 million events a second were taken, but some charges waited for seconds. Was that the cluster, or the one machine that both sent and judged?
6. Do 32 machines hold 20 million through the loss of a rack, and with how many shards? Do 220 of one core hold 4.4 million?
7. With ten minutes of impressions, how long does a charge wait when a rack dies, with standbys and without?
8. What is full on a machine that has taken over a dead one's lead? Do two or three shards on each node share that load out, and what do they cost in packets?
9. How much time do hosts withhold in each second, and does the cluster recover if a starved machine gives up its leads?

## What the packets are for

These are one machine's figures for a second at `d63041ff`, with 400 tasks. Packets count both directions. A quarter to a third of those between the servers are TCP's bare acknowledgements.

| events/s | Raft's packets | Kafka's | workers', mostly the shuffle | MB sent | cores: tasks | the log's thread | the tunnel and kernel threads | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000,000 | 7,500 to 12,600 | 4,200 | 4,200 | 27 | 0.9 | 0.6 | 1.4 | 4.0 |
| 6,000,000 | 10,300 to 13,200 | 3,400 | 6,800 | 69 | 1.5 | 0.6 | 1.6 | 2.9 |

So packets follow rounds and hardly the rate, and the log's thread is not the limit. With one join task for each shard, that task's thread was full at about 8,700,000 events/s.

## Does a click wait behind bulk?

`link-model` times a small message beside bulk. These are median round trips on four of the machines.

| MB/s that each machine tries to send | on the bulk's connection | on another to the same machine | to another machine |
| --- | --- | --- | --- |
| 0 | 2.3 to 3.1 | 2.3 to 3.1 | 2.4 to 3.2 |
| 100 | 2.7 to 5.2 | 2.5 to 4.9 | 2.6 to 5.1 |
| 200, of which 142 to 200 arrived | 5.6 to 72 | 4.8 to 15 | 2.8 to 5.2 |
| 400, of which 128 to 255 arrived | 32 to 67 | 12 to 19 | 4.5 to 8.8 |

Up to 100 MB/s, a connection of its own gains under a millisecond. With columns, a machine sends about 65 MB/s at 10,000,000 events/s. A marker also follows earlier bulk in its Raft log,
so bulk would have to be sent ahead of its entry. We did not build that. It would matter on a machine that leads two shards after the loss of a rack.

## What gained nothing

`b92a0f7c` has the switches, and `42465a01` removes them. These are two rounds at 2,000,000 events/s, with 24 tasks.

| | first | second | Raft's packets in the first |
| --- | --- | --- | --- |
| as it is | 32.6 / 103 | 27.6 / 72 | 8,000 |
| CUBIC in place of BBR | 32.4 / 96 | 31.6 / 67 | 7,300 |
| three entries in flight in place of eight | 36.9 / 88 | 30.7 / 81 | 6,200 |
| entries go to both followers at once | 28.3 / 64 | 29.4 / 62 | 13,700 |
| ten times as many pushes for a ledger | 33.5 / 72 | 32.2 / 65 | 7,800 |
| delayed acknowledgements on accepted connections too | 30.6 / 76 | 32.4 / 63 | 8,800 |

Sending to both followers was raced again on other machines, and gave 24.6 / 48 against 23.6 / 60. It had the better p99 all three times, for 45 to 70% more packets, and deserves a longer race.
One packet on a link for each round was not built. Raft, the shuffle and each worker thread still have connections of their own.

## What each default gained

| change | before | after |
| --- | --- | --- |
| Four first-stage tasks on a shard | One thread was 82 to 99% busy, and 8,700,000 events/s were taken. | The busiest was 51% busy at 10,000,000. Columns and a cheaper load came in the same step. At 2,000,000 it costs 0.2 cores a machine. |
| A shard for each of 32 machines, in place of 12 shards | 128 / 10,355 at 20,000,000 events/s, with one starved machine. | 49 / 1,499, with one sender behind. |
| Followers go round the ring | One node had four data replicas and one had two. They carried 160 and 95 MB/s. | The busiest carries 5% more than the mean. |

We also tried the first stage on all 32 shards, where by default eight are kept for the ledgers. Charges fell seconds behind, in a run that probably had a starved machine, so that question is open.

A founder on an empty folder used to check that the cluster's first placement was exactly the one that it would have chosen. It would now have refused older clusters, so it compares only founders and numbers of replicas.

## The hottest ledger

At 20,000,000 events/s no thread on a ledger's machine was over 37% busy, so [our estimate](a-thousand-machines.md) that one is full before 7,000,000 does not hold with 24 sending shards and the
[limit on pushes](cells-and-push-limits.md). In the simulator the busiest of 1,000 machines has 1.03 times the packets of the busiest of 100, as it had before this work. The price is still a p99 of 72 ms against 20.
Relays in memory could win that back at hundreds of shards. Neither they nor sums of windows on the way were built.

## Wrong guesses

- We blamed the judge's processor for waits of seconds at 10,000,000 events/s. Where we traced such waits, it was one machine: a sender whose link carried under 50 MB/s, or a server that its host starved.
- We suspected that a consumer which is over 8 MB behind can never catch up with a hot partition, since it got 160 kB for each fetch. It now gets what the background rate has allowed since its last turn.
  The arithmetic holds, but no run isolates the gain. Afterwards, a judge that began 4 s late still took 20 s to catch up.

## What is left

1. **One starved machine holds up everything.** In three clusters of five, a host withheld 2.3 to 4.1 of one server's 8 cores. That node called itself sick only after seconds, or never. Its producers' buffers filled,
   and the rate fell everywhere. The kernel counts the withheld time, so it could be a symptom like a slow disk.
2. **A lost leader's whole load goes to one machine.** After a rack's loss at 20,000,000 events/s, six machines led 1,670,000 each, and fell behind while replicas were copied.
   Several shards for each node, with different followers, would share that out.
3. **Push-back starves bids here.** At 10,000,000 events/s the delay is already near bulk's tolerance of 60 ms. Offered 14,000,000 with bids from their own producers, the cluster took 4,900,000.
