# A running group skipped records after a restore

The independent test of backups and recovery on 2027-01-08 found it, with the case `running-group-skips-records-after-a-restore`. The backup was older than the group's first commit. A consumer at its defaults joined again after producers had resumed, and got 0 of 100 new records.

**Cause.** The restored group had no offset, so `auto.offset.reset=latest` took the consumer to the end.

**Fix.** After a restore or a recovery, member ids name the offset to which the shard has jumped. So the coordinator recognises a member from before that, and for half an hour gives its group the first offset of each partition for which it has none (`kafka/src/groups/outlived.rs`).
The backup's position would spare such a consumer the older records. But a consumer that had not yet read that far would then skip them, and the protocol does not show which kind it is.

That first fix left three holes, which were found by reading.

- The note was only in memory, and a member drops its id once it has been refused. From format 21 on, the note is logged before that answer is given, so the next coordinator has it.
- A group can have its members in the backup, but not yet their commits. A later independent test showed that too, with `member-in-the-backup-skips-after-a-restore`. Such a group now counts once one of those members is heard. At first it counted at once, which rewound new consumers (`restarted-consumer-is-rewound-after-a-restore`).
- librdkafka drops its id when its session runs out during the outage (`expired-member-skips-records-after-a-restore`). Its JoinGroup is then that of a newcomer, but its correlation ids go on from the old cluster.
  Within a day of the jump, a librdkafka that has sent six requests to coordinators counts. At first that took an unknown group and librdkafka's usual name (`expired-member-of-a-known-group-skips-after-a-restore`). Java and the other libraries keep their ids until they are refused.

No sign counted after a day, because an id without a mark [may be from the last release](old-member-is-rewound-after-the-upgrade.md). Now every id has a mark, also before the first jump.
A member whose mark is an earlier one, and which its group does not have, counts however late it comes (`a_member_that_comes_back_a_month_after_a_restore_shows_that_commits_may_be_lost`).

A librdkafka that had dropped its id, or a member from release 0.4.0, still counted only for a day, since any consumer that loses its session looks the same. These cures were weighed.

| Option | Verdict |
| --- | --- |
| An option of `restore` that starts every group at the beginning | The default would still skip records. |
| Count the signs for ever | Each lost session would rewind a group's uncommitted partitions, for the rest of the cluster's life. |
| **Count them for seven days, but after the first only for a group that has committed nothing beyond the jump** | Chosen. Offsets expire after seven days, so a consumer that stays away for longer starts by `auto.offset.reset` without any restore, as in Kafka. An offset beyond the jump proves that the group has run since. |

If another consumer has used the group meanwhile, the group's place is the one that this consumer chose.

Giving every group without an offset the beginning, for some time after a restore, would need no sign at all. It was rejected because a new consumer that asks for the latest records would then get old ones.
A consumer whose process was restarted is such a new one: no fact, in the backup or in its requests, says that its group ever existed.

**Cost.** A new librdkafka consumer that is turned away by coordinators twice, or loses its session, on the day after a restore, may read from the beginning. For six more days that holds only if its group has committed no new record. So does a running group that rebalances
soon after a recovery, on a partition for which it has never committed, even if the recovery lost nothing.

**Tests.** `only_a_member_from_before_the_last_jump_in_offsets_shows_that_commits_may_be_lost`, `the_next_coordinator_knows_of_a_member_that_outlived_a_restore_until_that_lapses`,
`members_in_a_backup_and_veterans_without_an_id_count_until_offsets_would_have_expired`, `a_consumer_without_an_id_counts_days_after_a_restore_unless_its_group_has_read_on_since`, and the three cases.
