# A restarted consumer of a group that the backup lacks skips records

Open. A review of the known issues found it. The case is [`restarted-consumer-of-a-new-group-skips-after-a-restore`](../../tests/cases/restarted-consumer-of-a-new-group-skips-after-a-restore).

The consumer got 0 of 100 new records, and no error. Its group has no offset after the restore, so it starts where `auto.offset.reset` says.

**Why no fix can exist.** Take two runs from one backup, with the same restore and the same 100 new records. In the first, the group was made after the backup, committed, and its consumer is now restarted. In the second, the group never existed, and a new consumer asks for the latest records.
The backup, the nodes and every request are the same in both, since a restarted consumer remembers nothing. The first must get the 100 records, and the second must not. So only something from outside, such as an operator who resets the group's offsets, can get both right.

| Option | Verdict |
| --- | --- |
| Give such a group the partition's first offset | It [rewinds](../../tests/cases/restarted-consumer-is-rewound-after-a-restore) every consumer that asks for the latest records. |
| Give it the offset of the restore | `OffsetFetch` does not show `auto.offset.reset`, so every new group with `earliest` would skip all that the backup has. |
| Give it an offset that is out of range, and answer the question for the end that follows with the offset of the restore | That tells `latest` from `earliest`, and would pass the case. But it gets the second run wrong: for as long as the rule lasts, each new group would get all since the restore. Programs that read their committed offsets would see a false one. It was not built. |
| Refuse a group without offsets until an operator allows it | No new consumer could start after a restore, not even one with `earliest`. |
