# A Java producer stalled for two minutes after a quick failover, and reported stored records as failed

**How it showed.** In `java-producer-stuck-after-a-pause`, it went on with the new leader before its requests to the old one had timed out.

**Cause.** Their retries were then more than five batches back, and the shard called them out of order.

**Fix.** A window counts the sequence numbers that its epoch has stored, up to 2^30, so that one that is ahead never passes for one that is behind. An older retry within them gets
`DUPLICATE_SEQUENCE_NUMBER`, which clients take for success. It must have no later timestamp than any that was stored. That keeps most new records of a producer that starts to count again from being dropped as retries, and [a checksum](purged-topic-drops-records.md) does it for franz-go.

**Tests.** `a_retry_is_recognised_however_far_back_it_is_but_new_records_under_old_numbers_are_not` and
`a_retry_is_recognised_across_the_wrap_and_a_batch_that_is_ahead_is_not_taken_for_one`.

**Cost.** Such a retry does not learn its offset. The table's encoding changed.
