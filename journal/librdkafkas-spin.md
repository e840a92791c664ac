# Why 100 librdkafka producers are slow

**Finding.** An idempotent librdkafka producer spins while a busy partition waits for an answer. A hundred of them fill the machine, until answers take 20 ms and the spinning stops by itself.

**Decision.** A node answers such producers sooner where it can, and paces them where it cannot. Paced, billing had a p50 of 44 to 55 ms and a p99 of 100 to 113, where earlier runs had 53 / 251. From 50 producers it had 29 / 81, against 44 / 99.
**The goal of 26 / 125 is missed for the p50.** The p99 was met with the pace forced on. The rule that turns it on has had only one run, on a disturbed host, and that gave 65 / 156.

The load is `bench/billing --partitions 12 --tasks 24 --producers 100 --client librdkafka --attribution 10s --grace 2s --job='--param horizon=12s'`, with librdkafka 2.0.2. It was not changed. Latencies are p50 / p99 in ms.

## What the client waits for

This is from `rd_kafka_toppar_producer_serve`. It is the same in 2.0.2 and in the newest source.

- A request has one partition. A connection has five requests open, and a sixth may be built and waiting.
- The limit for each partition is also five, but it is compared with a count of *records*. So a batch of five records blocks its partition until it is answered.
- The time to wake up is set from the next batch's linger, before that limit is looked at. Once the linger has passed, the thread calls `poll` with no timeout, over and over.
- It skips all that while a sixth request is waiting, and then it sleeps.

In a profile of the sender, `poll` had 15% of the samples and `sendmsg` 4%. We then put a wrapper around `poll`, and timed the runs of calls that found nothing. Ten producers spun for 1.1 cores.

A small model of one connection's loop, with this load's 12 partitions on it, gave the following for 300 connections. It has no limit on cores.

| an answer takes, ms | a click's wait in the client | requests a second | cores that spin |
| --- | --- | --- | --- |
| 4 | 5 / 7 | 216,000 | 0 |
| 6 | 6 / 11 | 211,000 | 11 |
| 9 | 9 / 27 | 161,000 | 32 |
| 15 | 13 / 46 | 99,000 | 18 |
| 21 | 19 / 74 | 71,000 | 4 |

The last row is what the machine does: a click had been found to spend 20 / 73 ms in the client, and we counted 65,000 requests and 4.0 cores of spinning.
Whenever the nodes get quicker, the producers spin and slow them down again. **So a cheaper request or a quicker commit gains almost nothing here.**
The spin is the client's, so 0.5.0 must meet it too. Why its p99 was 174 to 188, against 183 to 257 later, was not traced: we did not time that release again.

## The race

One build had all the designs, and switched between them every two seconds. Each figure is the second of such a pair, so a p99 here is that of one second, and lower than a whole run's. Every answer was right.
The machine had 32 virtual cores and nothing else to do, but its host kept them waiting for 0.7 to 2.1 cores. Rows of different runs differ by that alone. *Prompt* means no linger for librdkafka, and no waiting behind merged commands.

| run | design | each second | cores that spin | cores: the load, the nodes | a commit, ms |
| --- | --- | --- | --- | --- | --- |
| 100 producers, with slow spells | as before | 57 / 126, 102 / 373 | 4.0 | 14, 4.2 | 8.8 |
| | prompt, on more threads | 64 / 184, 202 / 565 | 2.9 | 13, 4.2 | 14.4 |
| | that with rounds of 0.3 ms | 71 / 163, 81 / 228 | 4.0 | 15, 4.6 | 8.6 |
| 100 producers | pairs of answers, at 3.4 ms for each answer | 51 / 106, 57 / 121, 52 / 109 | 4.3 | 16, 5.2 | 4.7 |
| | at 3.9 | 54 / 126, 48 / 99, 64 / 133 | 2.8 | 15, 5.2 | 4.5 |
| | **at 4.4** | 44 / 109, 47 / 109, 55 / 113 | 1.9 | 14, 5.2 | 3.6 |
| | at 5.0 | 43 / 117, 46 / 125, 55 / 131 | 1.1 | 13, 5.2 | 3.4 |
| | at 5.7 | 54 / 159, 45 / 146, 48 / 152 | 0.4 | 12, 5.1 | 3.4 |
| | single answers, at 4.4 | 75 / 233, 55 / 139, 60 / 141 | 1.1 | 15, 5.8 | 5.8 |
| | three at once | 57 / 147, 49 / 99, 54 / 112 | 2.8 | 15, 5.0 | 4.9 |
| | five at once | 53 / 151, 46 / 155, 62 / 193 | 2.7 | 14, 4.4 | 4.4 |
| 100 producers, again | **pairs, at 4.4** | 44 / 100, 47 / 112 | 2.2 | 14, 5.3 | 3.6 |
| 100 producers, with the worst host | pairs, turned on by the rule | 61 / 133, 77 / 189, 68 / 143, 65 / 150, 68 / 158 | 1.8 | 14, 5.0 | 5.9 |
| 50 producers, 1,000,000 events/s | as before | 48 / 117, 40 / 81 | 6.1 | 14, 3.8 | 4.4 |
| | no linger | 45 / 92, 40 / 79 | 6.6 | 14, 3.6 | 4.1 |
| | prompt | 38 / 70, 40 / 75 | 7.3 | 16, 4.0 | 3.8 |
| | that on more threads, with rounds of 0.3 ms | 34 / 60, 39 / 72 | 7.6 | 16, 4.5 | 3.7 |
| | **pairs, at 4.4** | 29 / 81, 29 / 82 | 1.3 | 8, 4.1 | 1.5 |
| 20 producers, 400,000 events/s | as before | 15 / 25, 14 / 24 | 1.4 | 8, 4.0 | 1.0 |
| | no linger | 16 / 34, 14 / 19 | 0.5 | 8, 4.3 | 1.2 |
| | **prompt** | 21 / 42, 15 / 25 | 1.2 | 8, 4.3 | 1.6 |
| | prompt, with no least time between commands | 16 / 24, 13 / 17 | 0.3 | 7, 4.4 | 1.1 |
| | prompt, with rounds of 0.3 ms | 13 / 17, 13 / 18 | 0.0 | 7, 4.6 | 0.9 |
| 100 producers, 700,000 events/s | as before | 70 / 145, 57 / 115 | 6.0 | 15, 4.0 | 6.1 |
| | prompt, on more threads | 56 / 108, 55 / 103 | 6.2 | 15, 4.4 | 5.5 |
| | **pairs, at 4.4** | 52 / 117, 58 / 131 | 4.9 | 14, 4.5 | 5.0 |
| 24 partitions | as before | 63 / 274, 61 / 261 | 0 | 13, 5.2 | 4.8 |
| | **prompt** | 60 / 217, 59 / 231 | 0 | 14, 5.2 | 4.8 |
| | pairs, at 2.0 | 73 / 332, 83 / 360 | 0 | 13, 5.6 | 6.1 |
| 200 partitions | as before | 430 / 4,588, 422 / 3,604 | 0 | 13, 4.5 | 8.8 |
| | **prompt** | 532 / 4,620, 324 / 3,572 | 0 | 13, 4.5 | 9.6 |
| 6 partitions | as before, prompt or paced | The rate was not held, and charges took seconds. | 14 to 15 | 20 to 21, 3.2 to 4.0 | 7 to 9 |

Being prompt halves an impression's wait in the broker, as from 4.3 ms to 2.1 with 24 partitions. Its gain in a charge's latency is small, and is within the noise for 20 producers and for 200 partitions. It costs up to 0.3 cores.

These gained nothing that we could tell from noise while 100 producers were paced: time slices of 0.5 or 1.5 ms, rounds of 0.3 or 2 ms, producers spread over more threads, no linger, and no quick acknowledgements of TCP.
Giving the cluster twelve cores of its own gave 40 to 48 / 93 to 110 paced, and no gain otherwise.

## What was built

**Prompt answers** (`accumulator/queue.rs`). A command used to wait for the answer to any that had a merged item, since the log may send those batches back. Now it goes at once if a producer is blocked,
unless any batch that waits has the producer and partition of one in such a command. Then all wait as before. Sending only the safe ones would split a slow log's few large commands into many small ones.

**Pacing** (`answer_pacer/librdkafka.rs`). Answers come slowly enough that a sixth request is nearly always waiting. That takes seven busy partitions, and with 24 the client does so by itself, so only connections with 7 to 15 are paced.
The pace is all or nothing, because half of it is the model's worst row. It begins only on a busy machine, since producers elsewhere cost the node nothing by spinning, and would wait 17 ms instead of 5 to 13.
But a node cannot tell why its machine is busy, so it paces them too if it is that busy for another reason. The least number of producers was lowered from 64 to 40 after the race, for the gain with 50.

We checked the rule by counting, with 16 producers and nodes that were confined to ten cores of a full machine. It began after a second and a half, and each connection's requests fell from 546 a second to about 220.
With two shards instead of three, a connection had 18 partitions, hardly spun, and was left alone. Charges took 54 / 139 in the first run, and 19 / 31 and 31 / 63 in two of the second kind. Other work on that machine varied too much
to compare them, but where that work is what fills the machine, pacing probably costs more latency than it saves.

Java, franz-go, the fleet's load and a single slow producer were run at low rates, and every answer was right. Those and TLS were not timed.

## Not built

| option | verdict |
| --- | --- |
| Keep clicks' answers back, and answer later requests first | librdkafka would accept it, and the model gave 12 / 46 without spinning, at 150,000 requests. But Kafka promises answers in order, and a proxy may rely on that. |
| Pace by an estimate of how many partitions are ready | The model still spun for 14 cores at 122,000 requests. |
| [A second connection for clicks](quick-acks-and-profiles.md#not-built-a-lane-for-clicks) | The other one would have too few partitions ever to sleep. |
| A throttle time in the answer | Only the newest source heeds it, and 2.0.2 does not. |
| A cheaper request | The profile is flat. Apart from waking the client and decoding records, no function has over 2.4% of a node's samples. |

## What stands in the way

**The producers' own work.** Paced, they still take 12 cores besides spinning, and the cluster 8. This machine slows down sharply at about that sum, although the kernel counts eight cores as idle.
A commit takes 3.6 ms there and 1.5 with half of the producers, so a click that has left its client needs 27 ms instead of 13. It has already waited 18, because its connection has five requests for twelve partitions.
The model's first row would need three times the requests, which this machine cannot make.
