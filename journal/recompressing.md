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

## What it costs

A Kafka consumer of such a stream makes the node decompress each batch and compress it again, about 2.5 µs an event, as it does for columns. A producer that sends zstd itself spares the node all of this.
