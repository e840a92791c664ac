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
