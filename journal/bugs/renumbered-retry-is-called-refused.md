# A stored batch that came again under a new epoch was called refused, if its topic had closed meanwhile

**How it showed.** It was finding 9 of [the audit](../audit.md#after-the-fix-of-finding-8), whose judge then excused it. A batch is stored, and its answer is lost. A job takes the topic as its output,
or `max.message.bytes` is lowered. librdkafka takes a new epoch and sends the batch again, and hears a final refusal, although consumers read its records.

**Cause.** The shard had since learnt to [recognise such a retry](new-epoch-doubles-a-retry.md), but looked first at whether the topic takes the batch.

**Fix.** A batch that may be stored gets that answer in place of a final refusal (`log/src/shard/publish.rs`). The audit's excuse is gone.

**Test.** `a_stored_batch_that_comes_again_under_a_new_epoch_is_not_refused_as_one_that_never_was` in `producers/tests/doubts.rs`, which failed before the fix.

**Cost.** New records that share such a batch also fail with an unknown outcome, where they had a refusal that said why.

**A second fix.** That covered only the first batch of the new epoch. One behind it is out of order, but the topic's refusal came first. Java splits a batch that is called too large,
and the pieces have other checksums, so they were stored again. A batch that the topic objects to, as too large or as a job's output, is now compared with the last five wherever it comes in a later epoch.
The test is `a_stored_batch_that_comes_second_under_a_new_epoch_is_not_refused_as_one_that_never_was`. The cost is as above, and no format changes.

**A third fix.** A shard can close a job's output before the Kafka node knows of the job, and then refused such a batch itself. It now makes the same comparison for a closed tag.
This was found by reading. The test is `a_stored_batch_that_comes_second_under_a_new_epoch_is_not_refused_as_closed`, and the cost is as above.

**A fourth fix.** That comparison knew only whole batches, but librdkafka groups its records afresh under a new epoch. A later batch that held stored records among others was still called too large, or refused as a job's output.
[A review](../reviews/log-fixes.md) found that by reading, and a test of the shard showed it. It was not reproduced with a real client.

- A librdkafka batch that the topic objects to now lists its records, as the first of an epoch does, and is compared record by record.
  The tests are `a_batch_that_its_topic_objects_to_lists_its_records_wherever_it_comes_in_a_new_epoch` and `a_question_behind_the_first_of_an_epoch_is_compared_record_by_record`.
- If only the shard knows that the topic is closed, the batch has no such list. It is then refused as out of order, and is compared when it comes again. This replaces the third fix, whose test now expects that.
  The new test is `stored_records_that_are_regrouped_under_a_new_epoch_are_not_refused_as_closed`.

**Its cost.** A refused batch takes a CRC, and five bytes in the log, for each record. Until the Kafka node knows of the job, refusals come one batch at a time.
To call every such batch out of order would be simpler, and was tried. But librdkafka then took 36 s, and not 0.3 s, to learn that 60 batches were too large.
