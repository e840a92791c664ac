# Cells, and a limit on pushed packets

## The decision

- A large cluster gets **one shard for each cell of three nodes** by default (`80ef587`). A node then has one replica and two peers. Tasks run beside the leader, and
  standbys beside the next leader. From 16 shards on, a job's later stages get a quarter of the shards to themselves.
- All senders of a shuffle together push **at most 5,000 packets a second to one reader** (`b9e6234`). Each link has a token bucket with an equal share, so a quiet
  link sends at once and a busy one sends fuller packets. A standby gets 20 a second.
- A client has TCP acknowledge every second pushed packet, and not each (`a883876`).

This halved the latency on the same machines. It did not reach the targets: the figures are in [earlier-benchmarks.md](earlier-benchmarks.md#cells).

## The problem, and how we knew

On 280 one-core machines, 56 shards gave a p50 of 47 ms, and 200 shards gave a p99 of 89 s. `simulate --machines` (`3c5302f`) puts a node and a worker on each machine,
counts packets by purpose, and takes 50 µs of a machine's time for each before its processes may run. It has clicks only, and no Kafka door.
These are packets a second, in and out, with seed 1 and the old placement:

| machines, shards, events/s | machine | replication | clients | pushes | other | bare acknowledgements | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100, 100, 2,000,000 | median | 4,435 | 898 | 634 | 46 | 2,793 | 8,806 |
| | busiest | 3,066 | 1,123 | 6,350 | 58 | 8,061 | 18,658 |
| 280, 56, 2,000,000 | a leader | 3,057 | 1,403 | 697 | 940 | 2,674 | 8,771 |
| 280, 200, 2,000,000 | median | 2,452 | 434 | 609 | 680 | 1,347 | 5,522 |
| | busiest | 2,571 | 736 | 6,448 | 1,632 | 7,702 | 19,089 |

Later runs of `1cbf7d5` on real machines agreed for the median: 8,624 with 100 shards on 100 machines, and 5,766 with 200 shards on 220. The busiest had 15,313 and 10,145,
and the second of those had no CPU left. (The count of TCP segments on these machines is about four times that of packets, since it includes loopback and the tunnel.)

So a leader's packets hardly depend on its load, and the busiest machine is always the top advertiser's, at a packet and an acknowledgement for nearly every charge.

**Why charges waited so long.** Nothing slowed the senders to that ledger but its credit, which counts bytes: 512 KiB for each of 200 shards, or very roughly 100 s of its charges.
Once its packets cost more than its core, its backlog grows for as long as the load lasts. With packets at 100 µs, 2 s of simulated load gave a p99 of 1.7 s. With the limit and the new
placement it was 194 ms, and with fewer acknowledgements too, 43 ms.

**That was not all of it.** On 220 real machines with 200 shards, `1cbf7d5` gave 151 / 19,923 ms (p50 / p99), and `bbbf7ed` gave 83 / 2,736, yet a few charges still waited for the
whole run of 30 s. Some impressions were acknowledged over 5 s late there, so we suspect producers that were waiting to be told a leader. It was not traced.

## Options

| | result |
| --- | --- |
| A shard for each node, with the new code | 36.9 / 95 against 32.3 / 89 for cells, on 100 one-core machines at 1,000,000 events/s. `1cbf7d5` gave 62.5 / 169. |
| Two shards for each cell | 29.1 / 81 against 23.7 to 30.5 for one, on 100 two-core machines. Each client had twice the packets. |
| Fewer proposals in flight: 8, 2, 1 | p50 29.6, 30.8, 31.5 on the one-core machines. One saves a fifth of the packets and spends the gain waiting, so replication got no tick. |
| An acknowledgement for each push | 34.0 / 94 against 32.3 / 89, which is within the noise. Counted on one connection: 598 acknowledgements against 300. |
| `SCHED_BATCH` for node and worker | 26.4 and 23.8 against 30.5 and 23.7 on two cores, and 40.2 against 40.7 on one. Not adopted. |
| Relays that gather a shuffle | Not built. They add a hop and a tick to every charge, and a new way to fail. The limit delays only the busiest ledgers. |

Each real figure is one run of 14 to 16 s, on hosts that withheld a tenth to a quarter of the leaders' time.

## What it gives, and what it costs

In the simulator, at 20,000 events/s a machine and default shapes, before the acknowledgements were halved:

| machines | shards | the busiest machine's packets | mean | p50 / p90 / p99 ms |
| --- | --- | --- | --- | --- |
| 100 | 31 | 13,618 | 4,456 | 15.3 / 18.1 / 20.7 |
| 220 | 71 | 13,583 | 4,512 | 16.1 / 23.1 / 26.5 |
| 1,000 | 331 | 13,815 | 4,647 | 21.6 / 61.2 / 78.6 |

Afterwards the first two had 10,825 and 10,833. The third was not repeated, because it ran out of memory on a shared machine.

The price is in the last row. A link to a busy ledger waits 200 µs for each sending shard, which is 50 ms there. Relays would win that back, and should be raced at that size.

Two machines in three now only follow. A job that is bound by its own computing should ask for a shard on each node. A job whose inputs already lie on every shard gets no shards
set aside, and `tagline shard rebalance` spreads a stage that has several tasks on a shard over all shards again.

## Wrong guesses, and what is left

- We expected a one-core leader to have room for 80,000 events/s. It is full at half that with eight producers, at about 5,000 packets a second. Its node and worker take a third
  of the core, and the network and the host most of the rest. With two producers a cell gave a p50 of 13 ms, against 31 with eight. So producers' requests are the next thing to move off
  the leader, and its followers are three quarters idle.
- The busiest real machine is now the controller's: about 8,000 packets a second among 220 machines, whatever the load. The simulator did not show that.
- A Kafka client asks a random node for leaders. Among hundreds, that node has usually never looked, and must connect to all others first. After a rack was cut off, `bbbf7ed`
  went on saying for over 40 s that the rack's shards had no leader. At `794cd8f`, two producers of eight still spent 25 s dialling nodes of that rack.
