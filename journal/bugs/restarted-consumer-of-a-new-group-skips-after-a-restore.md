# A restarted consumer of a group that the backup lacks skips records

Open. A review of the known issues found it. The case is [`restarted-consumer-of-a-new-group-skips-after-a-restore`](../../tests/cases/restarted-consumer-of-a-new-group-skips-after-a-restore).

The consumer got 0 of 100 new records, and no error. Its group has no offset after the restore, so it starts where `auto.offset.reset` says.

**Why no fix can exist.** Take two runs from one backup, with the same restore and the same 100 new records. In the first, the group was made after the backup, committed, and its consumer is now restarted. In the second, the group never existed, and a new consumer asks for the latest records.
The backup, the nodes and every request are the same in both, since a restarted consumer remembers nothing. The first must get the 100 records, and the second must not. So only something from outside, such as an operator who resets the group's offsets, can get both right.

| Option | Verdict |
| --- | --- |
| Give such a group the partition's first offset | It [rewinds](../../tests/cases/restarted-consumer-is-rewound-after-a-restore) every consumer that asks for the latest records. |
| Give it the offset of the restore | `OffsetFetch` does not show `auto.offset.reset`, so every new group with `earliest` would skip all that the backup has. |
| Give it an offset that is out of range, and answer the question for the end that follows with the offset of the restore | That tells `latest` from `earliest`. It was built, and failed as described below. |
| Refuse a group without offsets until an operator allows it | No new consumer could start after a restore, not even one with `earliest`. |

**The attempt.** [The patch](../a-false-offset-for-unknown-groups.patch) gives a group without an offset the offset 2^53. The connection that fetches it is then told that the partition ends where it was restored. It made three things worse.

| Program | Without the patch | With it |
| --- | --- | --- |
| A new group that asks for the latest records | It got 0 of 200 earlier records. | It got the 100 since the restore. This is the second run above. |
| One that reads from offset 0 if its group has committed nothing | It got all 200. | **It missed the backup's 100,** since it believed the false offset and was then reset. |
| The case's restarted consumer | It skipped 100. | Its commit failed with `_NO_OFFSET` in 4 of 4 runs. librdkafka seems to commit nothing below the offset that it was told. |

So the cure trades one loss for another. The case [`new-groups-start-where-they-ask-after-a-restore`](../../tests/cases/new-groups-start-where-they-ask-after-a-restore) has the first two programs, and guards against it.
