# Transactions

## The problem

Tagline's jobs are exactly-once, but Kafka Streams, Flink's sink and every transactional producer were refused. They could not share the log's guarantee, and the move from Kafka could double records.

One record for a whole transaction does not fit. A record lives on one shard and holds 8 MiB, only that shard can number a partition, and a topic's partitions are dealt over all shards.

## The options

| Design | Verdict |
| --- | --- |
| One marker, with partitions as shared tags | Offsets would come from merging shards, so any sick shard would stall every partition. [ordering.md](ordering.md) measured that price. |
| Kafka's layout, with one decision record | It has exact offsets, no copy, and commits of any size in constant time. But every reader, the cleaner and the lag figures would need a last stable offset and aborted ranges. A task's cursor goes by stamps, so one open transaction on `clicks` would stop cutoffs for a minute, or for Flink's hour. |
| Publishing everywhere at once, with no decision | It saves one round. But an abort must then first fence every shard, so one that is down blocks rebalances. |
| Opening in memory | Redpanda did so, and tore a transaction. |
| **Stage out of sight, decide by one command, publish by a copy** | Chosen. Fetches, tasks and compaction do not change. The bytes are written twice, and a Produce offset is only a lower bound. |

Publishing by reference would spare the copy, but would change the store, catch-up and backups.

Before any of it was built, a proxy played the design from memory before an unchanged cluster, and unmodified Streams 4.4, Flink 2.2 and librdkafka 2.16 accepted it. That model showed two rules that are easy to miss:

- **A rebalance settles first.** Streams reads a changelog's end, restores to it, and only then fetches its input offsets. Kafka's end includes open transactions, and ours does not. Without the rule, two runs lost 33 and 25 counts.
- **A Produce offset must never be too high,** because Streams checkpoints it. Offsets that were 100 too high lost 189 counts. Too low only replays.

The same work reproduced KAFKA-17754 on Kafka 4.4 with librdkafka 2.16: a delayed `EndTxn` committed half of the next transaction. A proxy that connects late would defeat our rule about connections too.

## What changed on the way from the model to the log

**The home is opened before the slots, and not beside them.** The first plan did both in one round. But then a slot can exist for a transaction that its home has yet to hear of, "unknown" cannot mean "aborted",
and a slot that was dropped must be kept from being opened again, which takes tombstones. In order, a slot that its home does not call open is simply left over. That costs a round. Ids are predictable, so the round can be won back.

**A restore voids names, and does not raise their epochs.** The lost history may have given out the next epoch, whose holder would then be let in. A void name's next holder gets a new producer id.
A timeout does not raise the epoch either. It marks the holder as lapsed, so only a registration counts epochs, and only one place handles their end.

**A slot lists its partitions when it opens.** At first it was to be one for each shard. But a partition can move between `AddPartitionsToTxn` and its first batch, and its new shard would then have no slot.

**A moved partition stays in its old slot as a pointer.** Whether it has gone is read from the shard's table of moves, so a recovery that restores a lost departure restores this too. The settler follows each
partition's own chain. Following whole slots loops when two partitions change places, and releasing a whole slot can lose the pointer of a partition that passes through just then.

**Staged batches describe themselves.** A header in each slice names its partition, so a shard's state has a cursor for each partition and nothing for each batch. It also names the producer, because after a recovery
another transaction may get the staging tag that a moved cursor points to.

**A group learns of a commit from a notice, and of an abort from its absence.** Asking the home is not enough, since that forgets an outcome when the next transaction opens. Remembering the last 64 outcomes would be a guess at how long a
group's shard can be down. Putting the offsets themselves in the notice lets a late request of one transaction land in the next. So a notice has only an id, and is staged only into that transaction's slot.

**A job that takes over a topic waits, and aborts nothing.** Flink counts a checkpointed transaction as committed, so an abort would lose its records. Refusing the shard's policy would have stopped retention there. The shard takes the policy and
says that batches are still staged, and the controller asks again. Meanwhile other edits that concern that shard are not confirmed either.

**A batch that finds no slot gets `INVALID_PRODUCER_EPOCH`.** Kafka's error for a missing partition is `INVALID_TXN_STATE`. But here a well-behaved client meets this only after a timeout or a rebalance has aborted it, which Kafka reports by the epoch.

**Transactional producers get Kafka's plain rule for retries.** A new epoch aborts their transaction, so none of the [evidence about client libraries](client-libraries.md) is needed. That evidence is now one struct, `RetryEvidence`.
An enum would have needed a second type to keep the stored bytes.

## How it is checked

`simulate transactions` runs rival producers, sweepers, moves and backups under the usual faults. Its checker finds six planted bugs: a published abort, a skipped batch, a settler that outruns a move, an early answer, offsets that are too high, and a registration
that does not fence. The broker's part is not in the simulator. It is tested request by request on real processes, and with the real clients.

The tests with real clients found one bug in the rule against a late `EndTxn`. Connections were numbered at their first byte, so an old one that had been silent passed for the newest. They are now numbered when they are accepted.

## What it costs

A transaction takes six rounds of replication, whether it has 3 partitions or 50. With the Java client, the median was 60 ms for 3 partitions and 72 ms for 50, where a plain write took 10 and 12 ms.
That was a debug build on an overloaded machine, with about 60 transactions each, so only the ratios mean anything. In an earlier study, also under load, Kafka 4.4 took 17 and 23 to 32 ms without `fsync`, and 54 and 139 to 172 ms with it, while one synced write to Tagline took 3 to 5 ms.

## What is left

Most urgent first.

1. **Measure the billing job before and after.** Its path gained only a few branches, but nobody has timed it. There is no benchmark of transactions in `bench/` either.
2. **Have them tested by somebody else.** The audit does not record transactions, the broker's part is not in the simulator, and the transaction suites of librdkafka and franz-go have not been run.
   A restore in the middle of both a move and a commit has been played only in the simulator, where the test stands in for the controller.
3. **Say why producers are refused.** A shard keeps room for the copies of its staged batches, and `status` does not call that disk full. Put the staged bytes in `ReplicaStatus`, and warn when they exceed the node's room.
4. **Count publishing in the memory budgets.** Each slot that is being published holds a piece of 2 MiB and a read window of 1 MiB.
5. **Let other edits pass a job that waits.** While a shard reports staged batches for a new job's output, none of its other edits is confirmed.
6. **Report the transactions that a lossy recovery tears.** They are only logged.
7. **Speed.** Opening the home beside the slots, and reading a slot beside the decision, would make four rounds of six. Staged batches and pieces use neither the value log nor deferred applying.
8. **The second transaction protocol (KIP-890).** Until then, as in Kafka before it, a late `Produce` or `TxnOffsetCommit` of one transaction can land in the same producer's next.
9. `DescribeProducers` lists only transactional producers, and `tagline_transactions` borrows the trait `Log` from `tagline_compaction`, which should move to a place that both can share.
