# A full machine paces its producers

**Decision.** While a machine has no CPU to spare, its node sends the answers on each producer's connection one at a time, up to 40 ms apart (`kafka/src/answer_pacer.rs`). The client's window
of five requests then makes it send fewer and fuller ones. A leader whose CPU is full is no longer taken to have a slow disk. The tasks of a job on 32 shards or more leave 4 ms between markers. Workers that run no task beat twice a second. Forwarding by a follower
and relays for the shuffle were built, raced and removed.

## The problem

A one-core leader was full at 80,000 events/s, and its followers were three quarters idle. On 53 such machines, each 100 of a leader's time were 13 for the task, 11 for the log's thread, 10 for Kafka's and 6 for
the disk's. The host withheld 18, and 7 were idle. The rest was the network's: about 5,500 packets a second, of which eight producers with a 5 ms linger account for about half.

## The race

1,000,000 events/s on 53 one-core machines, which is 83,000 for each first-stage shard. One run of 18 or 20 s each, all on the same machines, with the switches of `c7439de`.

| | p50 / p99 ms | the busiest fifth: packets/s, idle |
| --- | --- | --- |
| as it was | 30.6 / 84 | 5,580, 7% |
| a connection's answers together, every 15 ms | 30.6 / 79 | 5,189, 5% |
| commands to the log on a common beat of 5 ms | 29.3 / 86 | 5,256, 9% |
| one proposal in flight | 28.7 / 78 | 4,983, 9% |
| the node at a lower priority than the worker | 31.1 / 77 | 5,428, 7% |
| **answers one at a time, 10 ms apart** | **23.8 / 74** | 4,708, 14% |
| 15 ms apart | 25.0 / 69 | 3,914, 17% |
| 22 ms apart | 30.5 / 64 | 3,861, 19% |
| a follower is the Kafka leader, and forwards every 3 ms | 24.3 / 58 | 4,731, 11% |
| a follower forwards at once, and paces by 12 ms | 23.9 / 58 | 5,091, 14% |
| paced by 12 ms, 4 ms between markers, two proposals in flight | 25.1 / 61 | 3,772, 20% |
| 32 producers, as it was | 56.6 / 146 | 7,632, 8% |
| 32 producers, 40 ms apart | 41.2 / 91 | 4,902, 18% |

Forwarding had the best p99, and pacing the same p50. The forwarding that was raced could not follow a change of leader or serve a fetch. A whole one makes every partition depend on two machines, adds a hop where CPU is
plentiful, and must keep a producer's batches in order across both. Pacing changes only when an answer is sent, so we chose it.

The interval follows the CPU that is to spare, by the kernel's counts. It never slows a node below 650 requests a second for each core, so on a large machine it does nothing. Its price is that acknowledgements come
up to five intervals late. A client that cannot make its requests fuller, such as one with a tiny `batch.size`, is held to its share of that rate while the machine is full.

## Leaders that took themselves for sick

On 130 machines pacing gained less: 52 / 214 became 49 / 204. The consumers' machine was opening over 200 connections a second, which led us to the nodes' logs. In a run of 16 s, leaders had found their disks slow 90 times without
pacing and 46 times with it, and 118 times in a run of 55 s. A sync's time includes its waits for the core. So a full leader looked three times slower than its idle followers, handed over, recovered, and took the lead back.
Each handover made the consumers start all their fetches again. Now a node tells its peers whether it is short of CPU, and one that is, beside peers that are not, is sick only if its syncs take 100 ms.
So a machine that another program has filled keeps its lead too.

On 220 machines, in runs of 16 to 66 s, it then happened 0 to 5 times.

## A gap between markers

In a job on many shards, a marker costs a packet for each ledger that it has charges for, and a ledger's marker costs a fetch. With 4 ms between a task's markers (`9ec271d`), 220 machines had 55.6 / 212 against 59.9 / 305 at 4,400,000 events/s,
and 29.4 / 136 against 34.3 / 180 at 2,000,000. A shorter run at that rate had 32.4 / 180. These are single runs on the same machines, and the gain is not much above their noise. Where CPU is plentiful it is a loss: the simulator's
p50 at that size was about 16 ms at an earlier commit, and is 18.4. Jobs on fewer than 32 shards are left alone.

## Relays, and fewer ledgers

With 249 shards in the first stage, a link to a busy ledger sends every 50 ms. In the simulator, on 1,000 machines at 20,000 events/s each, for half a second, with `49d1f7e`'s switches:

| | p50 / p90 / p99 ms | the busiest machine's packets/s |
| --- | --- | --- |
| **as it is**, with 82 ledgers | 19.9 / 58 / 75 | 10,892 |
| 41 ledgers | 38.0 / 71 / 93 | 10,952 |
| a stage of 83 relays before the ledgers | 28.1 / 67 / 146 | 19,936 |
| on 100 machines, as it is | 15.2 / 18 / 20 | 10,858 |
| on 100 machines, 7 relays | 20.0 / 22 / 25 | 15,440 |

These relays were tasks, so they cost a commit. They shared the ledgers' machines, and were dealt senders by a hash, so some had several times their share. Relays in memory on the idle followers might do better, and were not built.
But a relay must itself send to every ledger, so it divides the wait only by the number of its senders, and the direct shuffle's p99 is within the target.

## The controller

Its machine had about 8,000 packets a second among 220, nearly all of them workers' beats and their answers. Two workers in three run no task there. Those now slow to two beats a second, unless fewer than eight others beat quickly.
One that is given a task must answer as promptly as any. The controller's machine had 2,100 packets a second among 53 machines before the change, and after it 2,840 among 130 and 4,600 among 220.

## Wrong guesses

We expected that answering in groups would halve the packets. It did nothing, since a client sends as often as before. We also expected to cure the starved worker by priorities.
