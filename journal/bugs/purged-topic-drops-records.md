# After franz-go had purged a topic, its next records were acknowledged and not stored

**How it showed.** In `purged-topic-drops-records`, a producer wrote twenty records with timestamps in the past, purged the topic, and wrote twenty more.
All forty were acknowledged, and twenty were stored. With one record on each side and the present time, the second was lost too.

**Cause.** franz-go then numbers the topic from zero again, under the same id and epoch. A batch with the numbers of one of the last five always passed for its retry.
Since [older retries are recognised](java-producer-stuck-after-a-pause.md), so did any batch with old numbers and no later timestamp, which made the loss much larger.

**Fix.** The batches of franz-go get [a checksum](new-epoch-doubles-a-retry.md), as those of librdkafka do. Such a batch at sequence 0 is out of order if its checksum differs
from that of the batch it would repeat, or if five later batches are stored: neither client goes that far past an unanswered one. franz-go then takes a new epoch.

**Tests.** The case, and `other_contents_at_sequence_zero_are_not_taken_for_a_retry`.

**Cost.** Each batch of franz-go takes one more CRC, and about five more bytes in the log. This was not timed. If it begins an epoch and equals one of the last five,
timestamps included, it fails with an unknown outcome.

**What remains.** A summarised producer has no checksums, so its records are still dropped if their timestamps are no later than its earlier ones. That takes over 200,000
pairs on the shard, or a move of over 20,000 (`known_issue_a_summarised_producer_that_counts_again_with_old_times_loses_records`). franz-go is known by its software name, which an application can change.
If at most five batches came before the purge, and the first after it equals the first of those, timestamps included, nothing tells it from a retry. It is dropped, and so are
the next ones while they have the sizes of the old ones (`known_issue_a_producer_that_counts_again_from_the_same_first_batch_loses_records`).
