# Producers are summarised, not forgotten

A shard keeps offsets only for the idempotent producers that wrote last. Of the others it keeps just the sequence numbers that their batches
covered, at about five bytes for each partition. That makes room for 40 times as many, with no retry stored twice.

## The problem

The table held 200,000 pairs of producer and partition, and [forgot none for 15 minutes](limits.md). A test from outside started short-lived
producers that each wrote to 64 partitions. After about 3,100, new ones were told to retry, and nothing said why. A fleet that is being
redeployed behaves like that. A shard cannot tell a producer that has ended from one that is about to retry.

## Options

1. **Forget the idlest early.** Its retry is then stored twice. The table once did this.
2. **Forget it early, and refuse it afterwards** with `UNKNOWN_PRODUCER_ID`. Clients answer that by taking a new epoch and sending the batch
   again, which also stores it twice. An error that they do not retry would fail healthy producers that write seldom.
3. **Raise the limit.** The table is in every checkpoint, and encoding 60,000 full pairs took 5 MB and 17 to 20 ms of the log's thread.
4. **Keep less of each.** To recognise a retry takes only the epoch and the range of sequence numbers. Kafka has an answer for a retry whose
   offset is unknown, `DUPLICATE_SEQUENCE_NUMBER`. A summary is kept encoded, so a checkpoint only copies it. This is built.

A summary keeps a range, and not only the next number, because sequence numbers wrap. What happens once a producer has to be forgotten
after all is [told with the bug that it caused](bugs/first-batch-acknowledged-and-lost.md).

## What it costs

The table is now grouped by producer, since a request has one producer and many partitions. These figures are for the table alone, with 100
producers writing in turn. They are the range of three runs on a busy machine.

| partitions on the shard | ns a batch, before | after | ms to encode, before | after |
| --- | --- | --- | --- | --- |
| 150 | 21 to 25 | 17 to 20 | 2.0 to 2.6 | 1.3 to 1.5 |
| 600 | 50 to 83 | 32 to 45 | 17 to 19 | 6.1 to 6.4 |

The first version looked each batch up twice, to judge it and to record it, as the old table did. That took 28 ns at 150 partitions, which
was slower than before, so one lookup now does both.

## The limit that remains

The table is full at 8,000,000 pairs or 250,000 producers. With 64 partitions each, that is 125,000 new producers on one shard in 15 minutes.
A checkpoint is then under 50 MiB. `status` warns from 80%. A full table shows in the log, in two metrics and in the error that producers get.
A summarised producer is unpacked when it writes again, unless [it is wide and there is no room](bugs/wide-producers-freeze-every-node.md).
