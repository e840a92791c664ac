# Many producers of a job's input are always paced

**Decision.** A node spaces its answers to jobs' producers so that together they send about 8,000 requests a second, by up to 40 ms (`kafka/src/answer_pacer/`). [Before](full-machines.md), only a small machine that was full did so.

## The problem

A hundred producers with a linger of 5 ms send three leaders 60,000 requests a second, of seven wide events each. The broker took 3.3 of the cluster's 8.6 cores, and the producers 12 more.

## The race

Each row is one run of 10 s from 100 franz-go producers on 12 partitions, on 32 cores, and every answer was right. Latencies are p50 / p99 in ms. Nothing was stored in zstd.

| load | interval | charges | a click's acknowledgement | cores: the broker, the cluster, the load | bytes sent for an event |
| --- | --- | --- | --- | --- | --- |
| the fleet's, 400,000/s | none | 26 / 47 | 19 / 36 | 3.3, 8.6, 12.0 | 653 |
| | 10 ms | 24 / 37 | 57 / 62 | 2.7, 8.0, 10.9 | 622 |
| | 17 ms | 29 / 44 | 93 / 102 | 2.2, 7.4, 9.6 | 591 |
| the standard one, 2,000,000/s | none | 33 / 66 | 21 / 36 | 3.3, 8.7, 13.1 | 62 |
| | 17 ms | 27 / 61 | 93 / 103 | 2.0, 7.8, 10.6 | 51 |

The chosen rate gives these producers 12.5 ms. With it, and with others' changes to the log, the standard load later had 20 / 30 on 7.7 cores. The host took a core from both of its runs above.
Part of the gain in latency comes from the machine being less crowded. Producers on machines of their own will instead wait about half an interval longer, less half their linger.

## Who is left alone

The former rule spared any request of 12 KiB, which is most requests of wide events once they are paced. What matters is whether a *batch* may be full, since Java sends only one for each partition in a request.
So such a batch gets one answer out at once, and so does a refused one, whose producer should hear of the new leader. A producer may have set a smaller limit than its library's. It would then fall behind,
which the broker [already notices](../docs/kafka/priorities.md), and its connection is left alone for 10 s, and eight times as long after each relapse.
At first it was left alone for good, but then one stall of the disk would have ended the pacing of a whole fleet.

A full window used to make the broker stop lingering, for the sake of librdkafka. A paced producer's window is always full, so that no longer counts.

## Not built: a lane for clicks

[A second broker id for each node](quick-acks-and-profiles.md#not-built-a-lane-for-clicks) would spare clicks the wait of half an interval, which is 6 ms here. But a click that comes soon after its impression would still wait for that one, so the p99 would gain little.
It would also add a request for nearly every click, a port for librdkafka, and brokers that do not exist to every admin tool. We did not race it.

## What it costs

An acknowledgement takes five intervals. Threads that share a producer and each wait for their own acknowledgement get fewer records through. That is why other topics are paced only on a full machine.
