# A job's wide input is stored in zstd

**Decision.** A batch of a job's input that is not urgent, and fits no [columns](columns.md), is compressed again with zstd at level 1 while it is validated or merged. A fetch gives it back in its producer's codec.
This reverses [an earlier choice](wide-events.md#not-tried), which left zstd to producers.

## The problem

At 400,000 events/s of [the fleet's load](the-fleets-load.md), three replicas write 720 MB/s to the one disk. That disk takes 1.2 GB/s for a few seconds, but not for long. In two of three runs of the mixed fleet,
a write to a value log had a p99 of 36 to 45 ms where 3 is usual, and charges had a p99 of 889 and 991 ms. At 720,000 events/s the cluster took 500,000, with a third of the machine idle.
Between machines the same bytes cross three more links, and in a cloud two of those are paid for.

## The options

These are for bids of 982 bytes, in batches of one producer, from a scratch program on a busy machine. Times are µs an event.

| form | bytes an event, in batches of 4, 16 and 64 | making it, in batches of 16 and 64 | reading it |
| --- | --- | --- | --- |
| lz4, as producers send it | 606, 498, 461 | (2.1, 1.5) | 0.44, 0.30 |
| **zstd, level 1** | 399, 292, 255 | 3.4, 2.1 | 1.2, 0.77 |
| the same with a small table and long matches | 403, 293, 258 | 2.8, 2.1 | 1.0, 0.75 |
| level -3, with Huffman codes forced on | 421, 306, 268 | 2.2, 1.9 | 0.97, 0.77 |
| level 3 | 395, 293, 260 | 3.8, 3.7 | 1.1, 0.88 |
| only Huffman codes, over the producer's lz4 | 485, 389, 353 | 0.75, 0.59 | 0.93, 0.64 with the lz4 |

lz4 cannot shorten hexadecimal ids and digits, which are most of what it leaves. Huffman codes over its output are cheap and would give a fetch the producer's own bytes, but save only a quarter.
The other settings of zstd differ by less than the machine's noise, so the default stays. Merged impressions were being compressed with lz4 anyway, so for them zstd adds only about 1 µs.

Templates with optional fields were not built. Trying the plain templates [cost 3 µs an event](wide-events.md#what-each-change-gains), which is more than zstd does, and they would serve only JSON.

Doing it only while commits are slow would save its CPU on a fast disk. But a stream's size and a node's CPU would then depend on its past, and the disk would have to fall behind before it got help.

## In the cluster

These are single runs in turn on 32 cores, from 100 producers at 400,000 events/s unless it says otherwise. Latencies are p50 / p99 in ms. The host took over a core from those with a star.

| load | as it came | in zstd | cores | bytes an event on each replica |
| --- | --- | --- | --- | --- |
| franz-go, with a new seed | 25 / 512 | 41 / 81*, and 25 / 65 with the merging in the pool | 6.9, then 8.9 and 9.0 | 578, then 381 and 388 |
| mixed libraries | 120 / 1,130* | 145 / 709*, and 81 / 758 with that and longer rounds | 6.7, then 8.1 and 8.4 | 595, then 402 and 399 |
| franz-go at 720,000 | 504,000 taken, in an earlier sitting | 629,000 taken | 6.3, then 10.1 | 572, then 379 |

**We expected half the bytes for 2 µs an event, and got two thirds for 3.5 to 5.** Clicks, state, markers and the smallest batches do not shrink, a paced producer's batches are still small, and zstd is slower on a crowded machine.
So this is a real trade: a quarter more CPU for a third fewer bytes. It was kept because bytes are what ends this load on a machine, and every run's p99 was lower. But the disk's slow spells come when they will, so one run shows little.
Where disks and links have room to spare, it is a loss.

## What it costs

A Kafka consumer of such a stream makes the node decompress each batch and compress it again, about 2.5 µs an event, as it does for columns. That figure is the sum of the times above. A producer that sends zstd itself spares the node all of this.
