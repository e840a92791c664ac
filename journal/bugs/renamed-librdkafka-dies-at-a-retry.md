# A librdkafka producer with a software name of its own got a fatal error for an ordinary retry

**How it showed.** In `renamed-librdkafka-dies-at-a-retry`, a connection broke while a partition's first three batches were unanswered, and the producer ended.

**Cause.** The [fix for franz-go's purge](purged-topic-drops-records.md) took every unknown name for franz-go, whose first batch is no retry once a second is stored. But applications
rename librdkafka too, and it sends a second batch without waiting. Its retry was called out of order, which is fatal. Such a consumer was also told at once where its epoch ends, which reopened [false truncations](false-truncation.md).

**Fix.** A client is librdkafka if its name or its version says so. So is one with an unknown name that writes a leader epoch of 0 into its batches, where franz-go writes -1.
A consumer with an unknown name has to stand still like librdkafka.

**Tests.** The case, `librdkafka_under_another_name_may_retry_its_first_batch_after_a_second_is_stored`, and `a_consumer_with_an_unknown_name_may_be_librdkafka_and_must_stand_still_too`.

**Cost.** Another library with an unknown name that writes 0 gets librdkafka's errors for a gap. A consumer with an unknown name may have to ask a new leader twice where its epoch ends.
