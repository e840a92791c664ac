# When the rest of a stored batch no longer fitted in one, librdkafka's new epoch stored it twice

**How it showed.** In `new-epoch-cuts-a-stored-batch`, 911 of 1,001 records were stored twice.

**Cause.** A retry under a new epoch [was recognised](new-epoch-doubles-a-retry.md) by the last record of its batch. But a batch's times are written relative to its first record's.
If that record times out, and the next has a very different time, all the others grow, and the rest of a full batch is cut in two. The first piece lacked the last record, and began the epoch. The second followed it.

**Fix.** A window also keeps the checksum of each batch's middle record. A record takes at least seven bytes, and grows by at most six if the times are within seventy years of each other.
So the cut comes beyond the middle, and there is none once half of the records have timed out. Each piece has one of the two records, and is refused.

**Tests.** The case, and `neither_piece_of_a_stored_batch_that_librdkafka_cuts_at_a_new_epoch_is_stored_again`.

**Cost.** A batch of librdkafka takes the CRC of one more record, and five more bytes in the log. A window takes 40 more bytes of memory, which is up to 8 MB a shard. Parts have a new field.
