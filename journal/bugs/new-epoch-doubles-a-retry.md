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

**What remains.** The retry is still stored twice if the producer was summarised meanwhile, which takes over 200,000 pairs on the shard, or a move of over 20,000
(`known_issue_a_summarised_producers_retry_under_a_new_epoch_is_stored_again`). So it is if a timeout has taken some records out of the first batch that is sent again
(`known_issue_a_retry_under_a_new_epoch_is_stored_again_if_some_of_its_records_timed_out`).
