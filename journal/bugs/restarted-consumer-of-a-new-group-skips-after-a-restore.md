# A restarted consumer of a group that the backup lacks skips records

Open. A review of the known issues found it. The case is [`restarted-consumer-of-a-new-group-skips-after-a-restore`](../../tests/cases/restarted-consumer-of-a-new-group-skips-after-a-restore).

The consumer got 0 of 100 new records, and no error. Its group has no offset after the restore, so it starts where `auto.offset.reset` says.

`OffsetFetch` does not show that setting. So any offset that a node made up would either skip records for `earliest`, or rewind `latest`. No fix was built.
