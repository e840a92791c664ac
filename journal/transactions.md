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

**The home was at first opened before the slots, and not beside them.** In one round, a slot can exist for a transaction that its home has yet to hear of, so "unknown" cannot mean "aborted".
It seemed that a slot which was dropped would need a tombstone, to keep it from being opened again. That was wrong: see [From six rounds to four](#from-six-rounds-to-four).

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
says that batches are still staged, and the controller asks again. At first, other edits that concerned that shard [were not confirmed either](bugs/open-transaction-blocks-other-edits.md).

**A batch that finds no slot gets `INVALID_PRODUCER_EPOCH`.** Kafka's error for a missing partition is `INVALID_TXN_STATE`. But here a well-behaved client meets this only after a timeout or a rebalance has aborted it, which Kafka reports by the epoch.

**Transactional producers at first got Kafka's plain rule for retries.** That [lost records](bugs/librdkafka-loses-a-transaction-after-an-outage.md), since clients abort without a new epoch. The reasoning had been this. A new epoch aborts their transaction, so none of the [evidence about client libraries](client-libraries.md) is needed. That evidence is now one struct, `RetryEvidence`.
An enum would have needed a second type to keep the stored bytes.

## How it is checked

`simulate transactions` runs rival producers, sweepers, moves and backups under the usual faults. Its checker finds six planted bugs: a published abort, a skipped batch, a settler that outruns a move, an early answer, offsets that are too high, and a registration
that does not fence. The broker's part is not in the simulator. It is tested request by request on real processes, and with the real clients.

The tests with real clients found one bug in the rule against a late `EndTxn`. Connections were numbered at their first byte, so an old one that had been silent passed for the newest. They are now numbered when they are accepted.

The Kafka Streams peer of `bench/peers` needed no change to bill on Tagline (`bench/billing --kafka-streams --on-tagline`). Every answer was right at 20,000 events/s.
It was also right in a minute at 5,000 events/s with two instances, in which one instance and each of the three nodes in turn got `SIGKILL`. Both runs were on an overloaded machine, so they say nothing of speed.

## From six rounds to four

The goal is a third of the time of Kafka with fsync. `bench/transactions` first gave these medians in ms, with the systems in turn on an idle machine of 32 cores. Its host kept the cores waiting for at most 0.12 s in a run.

| partitions | Tagline, six rounds | Kafka with fsync | ratio |
| --- | --- | --- | --- |
| 3 | 11.7, 12.0, 11.4 | 21.8, 20.9, 20.6 | 0.56 |
| 50 | 11.2, 11.5, 11.5 | 87.0, 85.2, 89.4 | 0.13 |

The time did not depend on the partitions, and was close to six [beats](one-beat.md) of 2 ms. A lone client should never wait for a beat. But by reading the code, the command that finished a transaction was still in flight when the next one opened, which makes a leader count as busy.

| step | rounds before | now |
| --- | --- | --- |
| `AddPartitionsToTxn`: open at home, and open the slots | 2 | 1 |
| `Produce`: stage | 1 | 1 |
| `EndTxn`: decide, and learn what each slot holds | 2 | 1 |
| `EndTxn`: publish | 1 | 1 |
| Finish, after the answer | 1, just ahead of the next opening | It shares that opening's round, or goes alone after 10 ms. |

**Slots open beside the home.** The danger is a sweeper that is told "unknown", and drops the slot only after the home has opened and a batch has been acknowledged. The sweeper's question was already a command, so it now records a transaction
that is yet to open as the name's last, and as aborted. That is the tombstone, and it takes no room. At first the holder lapsed instead, which [fenced producers that had only waited for their home](reviews/four-rounds-and-expiry-amid-operations.md). A refused opening can leave empty slots until the timeout. The coordinator uses a remembered id only for the user that it belongs to, since the home no longer stands between a request and the slots.

Opening the next transaction in advance was the other way. It would have forgotten the last outcome, which a repeated `EndTxn` needs, and started a timeout that the producer knows nothing of.

**Slots are read beside the decision.** A piece is a true copy of its extent whenever it was read, and publishing it commits the slot. If more was staged meanwhile, the answer names that as the next extent. Each shard goes on as soon as the decision and its own read are in, so one that is down holds up no other.

A test in the simulator counts the four rounds. The three changes were not timed one by one.

The same command then gave these, on another such machine. Its host kept the cores waiting for at most 0.07 s in Tagline's runs, and 0.85 s in Kafka's.

| partitions | Tagline, four rounds | Kafka with fsync | ratio |
| --- | --- | --- | --- |
| 3 | 5.4, 6.8, 6.8 | 22.1, 23.5, 25.6 | 0.29 |
| 50 | 5.2, 5.2, 7.4 | 84.8, 89.9, 90.1 | 0.06 |

The goal is met, on 3 partitions narrowly: against Kafka's first three runs the ratio would be 0.32. Tagline's runs fall into two groups, near 5 ms and near 7, and the cause was not traced.

## What is left

Most urgent first.

1. **Measure the billing job before and after.** Its path gained only a few branches, but nobody has timed that change by itself.
2. **Have them tested by somebody else.** [The marathon](marathon.md) records transactions under faults. But the broker's part is not in the simulator, and the transaction suites of librdkafka and franz-go have not been run.
   A restore in the middle of both a move and a commit has been played only in the simulator, where the test stands in for the controller.
3. **Say why producers are refused.** [That has been done.](bugs/status-misjudges-a-full-disk.md)
4. **Count publishing in the memory budgets.** Each slot that is being published holds a piece of 2 MiB and a read window of 1 MiB. A node copies 32 pieces for a shard at a time, besides the first piece of each commit that a client waits for.
5. **Let other jobs pass a job that waits.** While a shard reports staged batches for a new job's output, no other change to a job's output there is confirmed.
6. **Report the transactions that a lossy recovery tears.** They are only logged.
7. **Speed.** Staged batches and pieces use neither the value log nor deferred applying.
8. **The second transaction protocol (KIP-890).** Until then, late requests are [told by their connections](bugs/delayed-produce-makes-an-aborted-record-visible.md).
9. `DescribeProducers` lists only transactional producers, and `tagline_transactions` borrows the trait `Log` from `tagline_compaction`, which should move to a place that both can share.
10. **The new consumer group protocol (KIP-848)** is not begun. It is about 3,000 lines, with groups that mix both protocols.
