# When librdkafka took a new epoch, its unanswered batches for other partitions were stored twice

**How it showed.** It was known for records that time out. [Telling librdkafka to take a new epoch](producer-dies-when-topic-is-made-again.md) added a way to
meet it: in `new-epoch-doubles-a-retry`, 49 of 52 records were stored twice.

**Cause.** librdkafka has one epoch for all partitions, and numbers everything that is unanswered afresh. Nothing in the numbers shows that it is a retry.

**Fix.** It sends the same batches again, so the door gives each of its batches a checksum of the records and their timestamps, and a window keeps those of the last five.
A batch that begins an epoch and equals one of them is refused with `MayBeStored`. It is not acknowledged, because a producer can make two equal batches within a millisecond,
and the second would be lost in silence.

**Tests.** The case, and `batches_that_come_again_under_a_new_epoch_are_neither_stored_nor_acknowledged`.

**Cost.** Those records fail with an unknown outcome although they are stored. Each batch of librdkafka takes one more CRC, and about five more bytes in the log. This was not timed.
A producer whose batches are all equal, timestamps included, is refused after a new epoch until it sends another or is restarted.

**A second fix.** A whole batch's checksum missed the common case. When the first records of a batch time out, librdkafka joins the rest with whatever is behind them.
In `timeout-splits-a-stored-batch`, 34 of 43 records were stored twice. Unless the rest of a batch is [cut in two](new-epoch-cuts-a-stored-batch.md), a batch that repeats any stored record also repeats the last
record of that record's batch. A librdkafka batch's checksum is therefore that of its last record, and one that begins an epoch brings the checksums of all its records (`Opening`).
It is refused if one of the window's five is among them. Where the checksums are gone, because the producer was summarised or forgotten, a batch is refused unless its first record
is later than all that the producer had stored. A franz-go batch is judged by its latest time there.

The tests are that case, `what_librdkafka_has_left_of_a_stored_batch_is_not_stored_again_under_a_new_epoch`, and three in `producers/tests/doubts.rs`, from
`a_summarised_producers_retry_under_a_new_epoch_is_not_stored_again` on.

**Its cost.** New records that share the refused batch fail with it, and are not stored. That can be a full batch, on each partition that had an unanswered one. librdkafka reports
the retried records as possibly persisted and the new ones as not persisted, which is true. To store only the new ones and acknowledge all would lose a record that merely equals a stored one.
A producer that keeps sending one of those five records, timestamp included, or a summarised one that sends only old timestamps, is refused until it stops or is restarted.
A batch that begins an epoch is not merged, and takes five more bytes for each record. Items and parts have a new field each.
