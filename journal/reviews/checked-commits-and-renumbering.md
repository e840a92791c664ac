# Review: checked commits, and batches under a new epoch

This covers the fixes for [undone commits](../bugs/committed-offsets-lose-their-epoch.md), [equal batches](../bugs/equal-batches-are-refused-after-a-new-epoch.md),
and [Sarama's and Java's retries](../bugs/other-libraries-double-under-a-new-epoch.md). All three stay. The first caused two bugs, which are now fixed.

## Found

- [A reset by kafka-python's admin client was lowered](../bugs/reset-by-kafka-python-is-undone.md), although it was reported as done.
- After a full restart, [a shard without a leader put consumers out of their groups](../bugs/checked-commits-hold-up-heartbeats.md).

## Tried without finding harm

franz-go 1.22 sent distinct records and equal ticks, all with one timestamp, while it purged a third topic to force new epochs. There were two runs, with 20 kills and freezes and 76 epochs in all.
Of 20,089 distinct records, none failed, none was lost and none was doubled. Of 4,019 ticks, 45 failed with an error, the last ones succeeded, and exactly as many were stored as were acknowledged.
Whether a stored batch came again under a new epoch in those runs is not known.

These were only read, and not run.

- Expiry and given-up records can only raise the end of an epoch, so they lower no commit. A survey joins all of a moved partition's homes, and a seek follows its moves.
- librdkafka's fetch position can pass the epoch that it has named in a check. A commit takes its offset and epoch from one record, so it has no such race. That is from knowledge of the library, whose code was not at hand.
- A connection's commits are served in turn, so a checked one cannot be overtaken by the next.
- `Part::settled` only ever turns a refusal into a store, so it cannot make the log acknowledge what it has not stored.

Java, Sarama and a real restore were not tried again.

## Do the new tests fail without their fixes?

Yes. The four new tests on real processes fail for their stated reasons with nodes from before the fixes. The five unit tests each fail once their rule is broken: with `Part::settled` ignored, with no checksums kept
for each node, with one refusal taken to be enough, with a gap in the acknowledgements ignored, and with every new position checked.

No test shows that the door sets `Part::via` for Java. That was only tried by hand.

## Are the replaced tests as strict?

| old test | verdict |
| --- | --- |
| `known_issue_a_successor_that_does_not_check_its_epoch_skips_after_a_restore` | The replacement is sound, and stricter in what it asserts: the exact offset and the epoch, for two libraries, and that a sound position is kept. It adds a restart of every node. The old scene had none, so it could not have been a restore, and its commit should not be lowered. |
| `known_issue_a_batch_with_five_stored_behind_it_is_stored_again_under_a_new_epoch` | The replacement is thorough for changes of leader, but it was not as strict. The old scene still stores the batch twice, and the new test takes that as right because the batch has had its answer. That answer can be `REQUEST_TIMED_OUT`, and Java then goes on holding the batch. This is remote, and was not seen with the real library. The scene is an expected failure again, without real processes: `known_issue_a_batch_is_stored_again_if_five_later_ones_have_gone_through_its_node`. |

## Risk that remains

- Among records from before a full restart, a synchronous commit of several partitions fails as long as one of them has no leader and a new position. The others' offsets are saved.
- An application that changes only the offset in a committed position has that commit lowered, if its epoch is from before a full restart.
