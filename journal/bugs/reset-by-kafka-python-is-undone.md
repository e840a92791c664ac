# An operator's reset of a group with kafka-python was reported as done, and was not

**How it showed.** A group had read 100 of 200 records, and every node had been restarted. kafka-python 3.0's `reset_group_offsets` moved it to the end, and reported offset 200 with no error.
The coordinator had saved 100, and the next consumer read the records that the operator had meant to skip. Without the restart, it saved 200 with the epoch of record 99, for a successor to check.

**Cause.** [Checking commits after a restore](committed-offsets-lose-their-epoch.md) caused it, by starting to keep kafka-python's epochs. Its consumer names the right one. Its admin client changes
only the offset in what OffsetFetch gave it, as [Sarama does](sarama-commits-an-inherited-epoch.md), so a reset forwards looks like a position that a restore has undone.

**Fix.** If kafka-python commits from outside the group, on a connection that has asked for offsets, with the saved position's epoch and a higher offset, that epoch is dropped
(`drop_inherited_epochs` in `api/offset_commit.rs`). A consumer that runs through a restore has a new connection and does not ask, so it is checked however often it commits.

**Test.** `an_offset_that_kafka_python_resets_does_not_keep_the_epoch_of_the_old_one` in `crates/tagline/tests/kafka/resets.rs` failed before the fix. With the real client, the successor began at 100 before it, and at 200 after it.

**Cost.** A kafka-python consumer that assigns its own partitions, and commits twice within one second's records, has the second commit saved without an epoch. Such a consumer's undone position can go unchecked
only if it has asked for offsets since the restore, and either repeats a commit that was lowered or has its position in the second of the backup. No commit of kafka-python was checked before.

**What remains.** An application that builds such a commit itself, with any other library or as a member, is believed. [The guide](../../docs/kafka.md) says which epoch to give.
