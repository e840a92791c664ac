# What a produce request costs the broker

**Decision.** Produce requests are read in place, their usual answer is written directly, and threads that have only producers work in rounds of 0.9 ms.
From 100 producers at 2,000,000 events/s, billing gives a p50 of 36 to 49 ms and a p99 of 97 to 139, on 9.7 to 9.9 cores. **The goal of 20 / 60 ms on 6 cores is missed, and the broker is not shown to be cheaper.**
Its threads take 3.2 cores, or 1,600 ns an event. [An earlier sitting](broker-threads.md) had 1,400, without the work of making [columns](columns.md).

## The problem

With a 5 ms linger, 100 producers send up to 60,000 requests a second, each with about ten batches of one or two records. In a profile of such a load at a seventh of the rate, the kernel had 27% of the broker's time,
and checking and converting records about 20%. The rest was spread over copying, allocating, futures and the tables for clients' libraries.

## What was changed

- The library made a structure for each partition of a request, and a larger one for its answer. Now a batch is built once, where it is queued. An answer has a small fixed part, and only a failure goes through the library.
- A thread that has only producers sleeps until its next round if it would otherwise wake over 1,100 times a second. A node's first eight producers stay on the main thread, which has no rounds.
- A request still has a future, and a channel for each stream. Answering only the oldest request would save those, but requests that wait to name a new leader would then wait one after another.

## The race

`5cd9540a` has the designs, chosen by a variable, and the script. Each run was `bench/billing --producers 100 --seconds 13 --warmup 4 --attribution 10s --grace 2s` on 32 cores, with nodes that wrote through io_uring, and every answer was right.
All rows read requests in place, so **what that gains by itself was not timed.** The first two rows ran in turn.

| design | p50 / p99, ms | a click's acknowledgement, ms | cores: brokers, whole nodes |
| --- | --- | --- | --- |
| no columns, rounds or prefetching | 58 / 311 (rate not held), 64 / 179, 41 / 128 | 35, 38, 24 | 2.89 to 3.19, 5.47 to 6.25 |
| all three, with rounds of 0.3 ms | 39 / 115, 49 / 139, 39 / 106 | 25, 30, 24 | 3.31 to 3.41, 5.77 to 5.89 |
| that without rounds | 49 / 160 | 30 | 3.34, 5.89 |
| **that with rounds of 0.9 ms** | 36 / 97 | 23 | 3.22, 5.68 |
| that without prefetching | 39 / 113 | 24 | 3.43, 5.91 |
| that with bids gathered for 5 ms instead of 10 | 38 / 109 | 23 | 3.44, 5.94 |
| the same, and no waiting behind a merged command, which is unsafe | 54 / 154 | 25 | 3.54, 5.98 |

The single runs differ by little more than the repeated ones do. The longer round was kept because its CPU is below that range, on the evidence of one run. It may cost producers that wait for each answer up to two rounds a request, which we did not measure.

*Prefetching* read the producers' windows of a whole command before judging it. Those cache misses were 19% of the log's thread in the profile, but the race showed no gain, and it was reverted.

## Where the time goes

We suspected that clicks wait in the client, behind five open requests whose bids we answer late. Halving that delay changed nothing, so it is not the main cause.
A click is acknowledged 23 to 30 ms after it was due, against 14 with 6 producers, and its charge comes another 14 to 19 ms later, against 2. No broker thread is over 41% busy, and the log's threads are 60% busy on average.

The load itself takes 15.5 of the 32 virtual cores. The same 100 producers, with their batches encoded beforehand, take 8.6, and one run gave **25 / 60 ms**. The nodes then took 8.3 cores and the workers 4.8.
So about 15 ms of the p50 is the client, or its crowding of the machine. In that run the kernel had 37% of the broker's time, and no function of ours over 4.3%.

## What is left

- A request costs a read, a write and the wake-up of its client. Only submitting those together, as io_uring can, would cut the kernel's share.
- A checkpoint encodes all 60,000 windows of these producers on the log's thread, which was 30 ms in a profile of 5 s.
- A shard still looks up a producer for each batch, and not once for a request.
- librdkafka and the Java client were not timed.
