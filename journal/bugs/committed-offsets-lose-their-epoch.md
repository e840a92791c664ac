# A group's next consumer skipped records after a restore, because committed offsets had no epoch

**How it showed.** A restore cuts the log at 100, and it grows to 250. A consumer that had read the undone log commits offset 200 with its epoch, and exits before it has
[checked](consumer-skips-after-restore.md). librdkafka 2.16, Java, franz-go and kafka-python 3.0 each went on from 200 as its successor, and missed 100 records with no error.

**Cause.** OffsetCommit dropped the epoch and OffsetFetch always returned -1, so the successor had nothing to check.

**Fix.** The ledger stores the epoch with the offset, and OffsetFetch returns it. Only an epoch in the range of batches is kept. A leader's epoch says nothing about the position,
and Java takes a committed epoch as the lowest that it accepts for a leader, so one from before a restore could stop it. A batch's epoch comes from its stamp, which changes of leader and moves leave alone.

**Tests.** `a_committed_offset_keeps_a_batchs_epoch_and_no_other` in `crates/tagline/tests/kafka/leaders.rs`. The four clients were also tried by hand as successors, once in each row. A moved partition was not tried.

| what was committed | librdkafka, Java and franz-go | kafka-python |
| --- | --- | --- |
| a position that a restore had undone | go back to the cut | skips |
| a position in a topic that was deleted and made again | start at 0 | starts at 0 |
| a position at or below the oldest record, whose epoch retention had deleted | start at the oldest record | starts at the oldest record |
| a sound position, after all nodes had restarted, with its epoch, with -1 or with a leader's | go on from it | goes on from it |
| a sound position with the epoch of a much earlier record | go back to the end of that epoch | goes on from it |

**Cost.** Format 17 changed: an offset takes up to six bytes more in the log. A successor makes one more request, which for librdkafka [can take half a second](false-truncation.md).
The last row is new. Such a commit looks exactly like an undone one. Kafka treats it in the same way, but there an epoch lasts until the leader changes, and here for one second.
Reading again after a wrong commit is the lesser harm than skipping after a right one. See `known_issue_an_application_that_commits_a_later_offset_with_an_old_epoch_is_moved_back`.

**A second fix.** A successor that does not check still skipped. That is kafka-python, and also a librdkafka that knew the leader's epoch before it was given the partition.
Now the coordinator checks for them. If a commit names an epoch from before its shard's last cold start, which every restore causes, it asks the partition's leader where that epoch ends,
and saves the lower of that and the offset (`api/offset_commit.rs`). kafka-python's commits now keep their epochs too, since it names that of the last batch that it has read.

The check is made at the commit. At OffsetFetch, one partition without a leader would keep a consumer from all its others, or the answer would have to go out unchecked.
A commit that repeats the saved position is not checked, because a restore that undid that position would have undone its commit too.

The tests are `a_position_that_a_restore_has_undone_is_committed_as_the_cut`, which takes the place of the expected failure, and `only_a_new_position_among_records_from_before_the_cold_start_is_checked`.
The first restarts every node, as a restore does. The expected failure restarted none, and such a cluster cannot have an undone position.
By hand, kafka-python 3.0 and librdkafka 2.16 each committed offset 200 after a real restore that cut the log at 100. A kafka-python successor began at 200 before the fix, and at 100 after it.

**Its cost.** After a full restart, commits among the records from before it, or from the minute after it, take up to two more questions to the log. This was not timed.
If the partition has no leader for three seconds, its part of such a commit fails with `COORDINATOR_LOAD_IN_PROGRESS`, and the rest is saved.
Among those records, the last row of the table now holds for every successor. A fence names its cold start by a stamp and a token, which changed format 17.
It also caused two bugs, which are fixed: [resets by kafka-python were undone](reset-by-kafka-python-is-undone.md), and [heartbeats waited behind commits](checked-commits-hold-up-heartbeats.md).

**What remains, and why no fix is possible.** Nothing can be checked if the commit names no epoch, or comes from a client whose epochs are [not kept](sarama-commits-an-inherited-epoch.md).
A consumer that has read the undone log up to 200 then sends the same commit as one that has read the restored log up to 200, or as an operator who sets the offset to 200.
See `known_issue_a_commit_that_names_no_epoch_makes_its_successor_skip_after_a_restore`.
