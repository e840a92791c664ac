# The path of a commit through a node

**Decision.** A node sends before it applies, writes its logs past the page cache, and asks Linux for short time slices. On a quiet host those took billing's p50
at 2,000,000 events/s from 36.9 to 19.3 ms, in one run each. Writing through io_uring gave the same latency on 4.4 cores instead of 5.0. It is an option that is off by default.

**The goals were missed.** The nodes were to take 2.5 cores, a step of a click 1.5 ms, and the marker storm was to reach 400,000 markers a second. It saves 146,000 to 169,000.
**A direct write-ahead log made takeovers twice as slow, so by default it stays in the page cache.** That gives back about 3 ms of the gain in the tables below, which have a direct one.

## The problem

A click is committed three times, and each took 5 ms, of which the sync was under one. This is what one group commit cost on one replica, counted from the code.

| | before | now | with `--io-uring` |
| --- | --- | --- | --- |
| hand-offs between our threads, for each log that is written | 2 | 2 | 0 |
| system calls for the disk, with those that wake and wait | 5 | 5 | 1 |
| copies of a large entry on a follower, after the socket's | 3 | 1 | 1 |
| what is applied before the write starts and acknowledgements leave | every shard's entries | nothing | nothing |

## Ways to write

A small C program made 200 synced writes of 16 KiB in each way, in turn, and waited for each in `epoll`. The machine was overloaded, so only its counts and CPU times mean anything.
The kernel's own threads are not counted.

| over blocks that were written before | sleeps a write | CPU, µs | time in the submitting call, µs |
| --- | --- | --- | --- |
| a thread, through the page cache | 4.5 | 436 | 48 |
| a thread, direct | 4.1 | 293 | 14 |
| Linux AIO | 1.8 | 168 | 112 |
| io_uring | 1.0 | 164 | 102 |

Linux AIO is allowed in most containers, and we had hoped to use it everywhere. But on a file that grows, its submitting call blocked for the whole write, 3.9 ms.
A hung disk would then silence the node, so it was not built. The threads use `pwrite` and `fdatasync` rather than `O_DSYNC`, because the tests of failing disks intercept those.

## The race

One build had all the designs, chosen by a variable. Each round ran `bench/billing --rate 2000000 --producers 6 --seconds 14 --attribution 10s` for each design, in this order.
The figures are p50 / p99 in ms, and the three nodes' cores. Every answer was right. The workers still had their earlier engine.

| | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| *seconds for which the host kept our cores waiting* | *93* | *137* | *4* |
| cached writes, applying first | 51 / 166, 4.9 | 80 / 277, 3.8 | 36.9 / 90, 4.9 |
| direct writes, sending first, under `perf record` | 61 / 230, 4.1 | 54 / 166, 4.3 | 25.9 / 58, 4.9 |
| direct writes through io_uring, sending first | 19.8 / 55, 4.5 | 28.8 / 92, 4.3 | **18.9 / 48, 4.4** |
| direct writes on threads with short time slices, sending first | | | **19.3 / 53, 5.2** |

The last row is the default, and has one run, in which the allocator also kept its freed memory. Direct writes and sending first were not timed apart here.
An earlier trial, in the journal of `4107e49`, gave them 4 to 5 ms and 3.4 ms.

At `76db80e9`, with the new engine, three runs of 11 s in turn on a quiet host gave this.

| | p50 / p99, ms | the nodes' cores |
| --- | --- | --- |
| threads | 16.5 / 40, 16.2 / 43, 17.0 / 41 | 5.0, 5.0, 5.1 |
| io_uring | 14.9 / 32, 17.0 / 39, 16.1 / 38 | 4.3, 4.4, 4.4 |

We had expected the hand-offs themselves to be the cost. But the disk's threads waited for a core about twice as long as they ran, 2.3 cores' worth against 1.1,
on a machine that was not full. Short time slices brought that to 1.0 against 0.85. io_uring has no such threads.

## Why io_uring is off by default

The audit, `tagline chaos` and several cases make a disk hang, crawl or fail by intercepting `fdatasync` and `pwrite`. A ring goes past them, so they would no longer test the default.
The test of power cuts does read the ring's submissions, and also runs with io_uring forbidden. Once the others do too, it should become the default.

A write through a ring can outlive a process that is killed, and land after the next process has read the log. So a file that is open for direct writes is locked,
the kernel keeps it open until the write ends, and the next process waits for that lock.

## Sending before applying

Many rules read a shard's applied state. Instead of checking each against a queue of committed entries, no input is taken while there is such a queue: a turn
sends, and then applies. Entries wait only if they are clients' commands, and the replica has caught up and has applied an entry of the present term.

We missed one caller. A replica that is about to take a snapshot first commits its own tail, and that was left in the queue. `simulate backup` found it in 2 of 30 seeds,
after 920 seeds of other subjects had passed. Now only `Replica::replicate` leaves entries waiting, and it asserts that it finds none.

An acknowledgement that arrives while entries are being applied still waits for the end of that turn.

## Reading what bypassed the cache

A takeover reads a page for each recent marker, so the last five seconds of the write-ahead log stay in memory. An older megabyte is fetched whole at its third read.
Streams that no job reads keep their value logs in the page cache, since their consumers may be far behind.

We had guessed that this would be enough. But `tagline bench recovery --rate 2000000 --after 12s --attribution 10s` took 454, 387 and 407 ms at `dd95e3d9`, just before direct writes,
and 772, 1,012 and 1,051 ms at `76db80e9`, in turn. Some forty commits lie between those, several of them in the workers, so the cause is not proven.
The likely one is that a replay reaches further back than the copy in memory, which is two seconds or so at this rate.

We then timed that change alone, in turn: `75d30321` against `48c4c9cf`. Each run was that command, and then `bench/billing --rate 2000000 --producers 6 --seconds 16 --warmup 5 --attribution 10s --grace 2s`.

| write-ahead log | recovery, ms | p50, ms | p99, ms | seconds that the virtual CPUs waited for the host |
| --- | --- | --- | --- | --- |
| direct | 933, 730, 829 | 16.3, 17.1, 16.9 | 45, 42, 45 | 1, 2, 3 |
| cached | 330, 301, 413 | 19.2, 24.8, 28.5 | 44, 84, 168 | 1, 13, 24 |

So it was the cause, and we chose the cached one. It costs 3 ms in the one quiet pair. The other two cached runs had a noisier host, so they do not exclude a higher cost.
A direct log needs a cache that holds each task's recent markers, and not the last seconds of everything.

## The marker storm

Offered 200,000 markers a second for 6 s, three nodes saved 105,000, 140,000 and 156,000 with cached writes and applying first, and 169,000, 146,000 and 165,000 after both changes.
Both builds had the index's array helpers replaced by loops. The compiler had left those as a call for each field, which was a third of the samples in indexing and filing.

Over a third of the log's thread goes to three passes over every slice, on every replica: staging, numbering and indexing. No tuning of those will give 2.5 times the rate.

## What was not built

- **Several log threads in a node.** Each is 85% to 90% busy at 2,000,000 events/s, so this is what limits both billing and the storm. All replicas share one store and its write-ahead log.
  Either each thread gets a store, which changes the format and the accounting of space, or shards are applied in parallel between two turns.
- **Kafka requests on the log's thread.** The Kafka threads take another 1.5 cores, for which that thread has no room.
- **Sending an entry without copying it.** The leader still copies it into each follower's frame, and checksums that.
- **Markers that do not wait for bulk's sync.** A batch of the write-ahead log counts as synced only with the values that it points to.
