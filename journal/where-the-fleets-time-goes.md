# Where the time of the fleet's load goes

**Finding.** One machine of 32 cores holds 400,000 events/s of [the fleet's load](the-fleets-load.md) from 100 producers, a fifth of the target. With mixed libraries, its median is set by the producers crowding the machine,
and its tail by the slow spells of the one disk that three replicas share. The earlier p99 of 2.4 s had these causes and a fault of the load itself. We saw no sign that the value log's threshold was one.

The runs are `bench/billing --phases --load fleet --rate 400000 --producers 100 --partitions 12 --tasks 24 --attribution 10s --grace 1s`, for 10 to 26 s, so the job held little state. Each setting ran once, and every answer was right.
Latencies are p50 / p99 in ms. The 32 cores are virtual, and the same work costs more CPU when most of them are busy.

## The limit

| | least | how it is counted | measured |
| --- | --- | --- | --- |
| latency | 6 ms | Half a linger of 5 ms, and three commits of 1.2 ms. [Pacing](pacing-a-fleet.md) makes it 10. | 25 from franz-go, 57 to 145 from the mix |
| CPU | 2.8 cores | [3.3 µs an event](wide-events.md#the-roofline), 24,000 requests a second at 8 µs, and 1.3 cores of rounds. [zstd](recompressing.md) makes it 3.6. | 6.9 without zstd, 8.1 to 9.0 with it |
| bytes for each replica | 290 an event | The events in zstd, in batches of 16. | 580 without zstd, 381 to 402 with it |

## The table

The first mixed run is from before zstd, and met no slow spell. The second is the present code, and had slow spells and a host that took 1.3 cores. The run from franz-go has another seed, and no zstd.

| phase | franz-go | mixed, quick disk | mixed, slow spells |
| --- | --- | --- | --- |
| the load hands an event to its library, or to a relay | 0.6 / 1.7 | 0.6 / 6.8 | 0.6 / 5.6 |
| a click waits in its producer | 7.7 / 82 | 11 / 52 | 23 / 157 |
| it waits in the broker | 0.3 / 32 | 1.0 / 7.4 | 2.3 / 49 |
| an impression waits there | 3.2 / 111 | 7.2 / 20 | 12 / 67 |
| each commit: waiting to be proposed | 0.9 / 4.2 | 1.1 / 6.8 | 1.6 / 34 |
| each commit: from then on | 2.8 / 56 | 6.5 / 14 | 10 / 76 |
| of that, one write to the write-ahead log | 1.0 / 4.8 | 0.8 / 3.2 | 2.5 / 28 |
| and beside it, one to a value log | 1.2 / 21 | 1.0 / 3.3 | 2.9 / 34 |
| from an input's stamp to the join's marker | 5.0 / 70 | 13 / 28 | 20 / 130 |
| from there to the ledger's marker | 4.9 / 70 | 13 / 27 | 20 / 108 |
| from there to a fetch's answer | 3.4 / 60 | 8.0 / 18 | 12 / 82 |
| **from click to charge** | **25 / 512** | **57 / 117** | **145 / 709** |
| each second's p99 | 36 to 55 in eight, then 586 and 545 | 111 to 126 | 156 to 983 |

A third of the mix is librdkafka, whose partitioner is not the job's. Its events are forwarded, which takes a fourth commit. In the middle run, clicks were acknowledged after 65 / 79 for franz-go and 50 / 75 for Java, both paced, and 44 / 89 for librdkafka.

In the last run, no task was a straggler. Half of the joins had a mean latency within 29 ms, nine in ten within 30, and the last had 31, with the usual number of records. For the ledgers it was 27, 30 and 31.

| cores, in the last run | computing | in the kernel | waiting for a core |
| --- | --- | --- | --- |
| the broker, which validates and compresses | 3.1 | 0.7 | 2.1 |
| the log's threads | 0.8 | 0.5 | 0.9 |
| the disk's threads | 0.1 | 0.2 | 0.3 |
| tasks | 2.3 | 0.2 | 1.2 |
| the load: making events, franz-go and the judge | 3.0 | 0.8 | |
| the load: Java's 50 producers | 4.2 | 1.6 | |
| the load: librdkafka's 34 | 1.9 | 1.5 | |

The three threads that run Raft spent 53% of their time in turns, 3% waiting for the beat, 9% for the disk, and 37% for a message.

**Why the last were last.** In the middle run a write took 1 ms and a commit 6.5, with 25 of the 32 cores busy. So the rest was threads waiting for cores and for each other. In the slow seconds of the others, writes themselves took ten times as long.
A charge passes three or four commits, each of which may first wait for the write before it, so writes of 30 ms make charges of several hundred.

## The load's own fault

With 50 Java producers at 200,000 events/s, charges took 12 s while 24 cores were idle. The load was that late in handing the events over. One thread of the relay served 32 producers, and the relay spent most of its time in the kernel,
probably on first touches of its heap: the client allocates 128 KiB for each lz4 batch. With the heap touched beforehand in huge pages, another collector and a thread for 12 producers, the load is on time. We did not try those singly.

## What else was tried

| trial | result |
| --- | --- |
| A task's read window grows with its rate (kept) | Offered 720,000 events/s, nodes read 4 MB/s from the saturated disk, where they had read 136. The rate taken stayed at 500,000. A task that overran its 512 KiB had been served from that disk from then on. |
| A producer with a full window shortens the broker's linger to 4 ms, not to nothing | librdkafka's standard load had 67 / 157 against 68 / 164, on the same cores. This was to keep entries above the value log's threshold. |
| No merging, and rounds of 2 ms in the broker's threads | 7.0 cores against 7.4, and 27 / 41 against 29 / 44, but 61 more bytes an event. |
| Wide events are merged in the pool, not on the thread that answers consumers | 25 / 65 against 41 / 81, but the host took 3.4 cores from the second. That shows nothing, so it was not kept. |

## What stands in the way

- **The disk.** Offered 720,000 events/s, the machine took 629,000 with zstd. Its first six seconds had a p99 of 101 to 270. Then the disk slowed down, and the p99 was 1.7 to 3.3 s. A producer that sends bids with its clicks
  cannot be held back by stream, so nothing is shed.
- **The libraries.** They take 25 to 40 µs an event, which is more than the cluster does. 2,000,000 events/s need about 70 cores for the load alone, on loopback.
- **Requests, once there are many leaders.** A producer makes 5.6 keyed events in a linger. With 48 leaders nearly each is a request of its own, and a connection has only 25 a second, which no pacing can lower.
  Naming one broker to each producer would only move those packets between the nodes. So such input should have few leaders.
- **A flat profile.** Apart from compression, no function of ours has over 4% of the cluster's CPU. The rest is spread over rounds, wake-ups, copies and allocation.
