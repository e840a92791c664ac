# A running group skipped records after a restore

The independent test of backups and recovery on 2027-01-08 found it, with the case `running-group-skips-records-after-a-restore`. The backup was older than the group's first commit. A consumer at its defaults joined again after producers had resumed, and got 0 of 100 new records.

**Cause.** The restored group had no offset, so `auto.offset.reset=latest` took the consumer to the end.

**Fix.** After a restore or a recovery, member ids name the offset to which the shard has jumped. So the coordinator recognises a member from before that, and for half an hour gives its group the first offset of each partition for which it has none (`kafka/src/groups/outlived.rs`).
The backup's position would spare such a consumer the older records. But a consumer that had not yet read that far would then skip them, and the protocol does not show which kind it is.

One case has no fix. A client that has dropped its member id during the outage, as librdkafka does after its session timeout, sends exactly what a new consumer sends.
The note is also kept only in memory, so it is lost if the coordinator changes after the member has learned that it is unknown, and before it has joined again.

**Test.** `only_a_member_from_before_the_last_jump_in_offsets_shows_that_commits_may_be_lost`, and the case itself.
