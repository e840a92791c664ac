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

**A second fix.** Five more ways to lose records are closed.

- Checksums are compared at every sequence, not only at 0 (`other_contents_at_a_later_sequence_are_not_taken_for_a_retry`).
- franz-go sends a partition no second batch until its first is acknowledged. So once a second is stored, even an equal first batch is out of order
  (`an_equal_first_batch_is_no_retry_once_a_second_is_stored`).
- A summarised producer has no checksums. Its batch at sequence 0 with old timestamps now fails with `MayBeStored`, where it was called stored
  (`a_summarised_producer_that_counts_again_with_old_times_loses_no_record`). librdkafka and Java never count again, so their retries are still acknowledged.
- No client retries on the connection on which it was told that the batch is stored. So the door calls an equal first batch on that connection out of order
  (`a_batch_that_begins_a_new_count_is_not_acknowledged_unstored_although_it_equals_the_first`). Under the new epoch it is then [stored](equal-batches-are-refused-after-a-new-epoch.md).
- An application can give franz-go another software name, so every unknown name is treated alike (`franz_go_under_another_name_loses_no_records_when_it_counts_again`).
  A [renamed librdkafka](renamed-librdkafka-dies-at-a-retry.md) is told apart by its batches.
  Clients that give none, Sarama and kafka-python are left out, because their retries may have new timestamps, or follow a second batch.

The cost is that the true retry of a first batch fails, although it is stored, if the producer was summarised. One that sends only old timestamps is then refused until it is restarted.
That retry also fails if a second batch was sent before the answer, as franz-go may do after a new epoch, and an unknown library at any time.

**A third fix was undone.** franz-go closes an idle connection after 20 s or more, so the loss below needs no fault. We had a node take an answer for received if its connection stayed open for ten seconds more, and refuse an equal first batch after that.
A test of that fix lost the answers on one connection. franz-go retries after 20 s by default, so its true retry was refused, and it failed all 1,167 records that it had buffered for the partition (`lost-answer-fails-franz-gos-first-records`).
The time was a guess, and an ordinary fault is far commoner than a purge that is followed by the same batch.

**What remains, and why no fix is possible.** Take two runs. In one, a producer's first batch is stored, the connection breaks before the answer arrives, and the producer sends
the batch again. In the other the answer arrives, the connection breaks, and the producer purges the topic and makes the same records with the same timestamps. The nodes receive the same
bytes in both, and cannot know whether an answer arrived. The first run needs the batch to be acknowledged and not stored, and the second needs it stored. To refuse it in both would fail
the first batch of any franz-go producer that meets a change of leader. Kafka drops these records as well.
See `known_issue_a_new_count_loses_its_first_batch_if_that_is_the_same_and_the_connection_is_new`.
