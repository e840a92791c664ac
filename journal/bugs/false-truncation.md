# After a failover, librdkafka was told that the log had been truncated, although nothing was restored

**How it showed.** In 5 of 15 runs of `audit/` with kills and restarts, a consumer reported "Partition log truncation detected", and stopped or read charges again.
The [fix for consumers that run through a restore](consumer-skips-after-restore.md) had caused it.

**Cause.** librdkafka sends OffsetForLeaderEpoch while a fetch is still in flight, and compares the answer with its position after that fetch. The answer was the true end
of the epoch that it had named. An epoch lasts one second, so the fetch had often gone beyond it.

**Fix.** A consumer is sent back only if the log has no batch of the epoch that it names. Otherwise the answer is the end of the partition.

**Test.** `a_consumer_is_sent_back_only_if_the_log_has_no_batch_of_its_epoch` in `crates/tagline/tests/kafka/leaders.rs`.

**Cost.** A restore goes unnoticed by a consumer whose last batch it undid, if the backup has another batch of that partition from the same second. That takes a snapshot of
running nodes, or a stop, copy and restart within one second. See `known_issue_a_consumer_whose_last_batch_was_undone_within_the_second_of_the_backup_skips`.

**Retention.** It too takes batches away, which left the race open on a quiet partition. So a consumer whose epoch may have expired is not sent back if the connection on which it asks
already serves it that partition. A restore would have broken that connection. The test is `a_consumer_that_is_being_served_is_not_sent_back_because_its_epoch_has_expired`.

**What remains.** The race can still send a consumer back if retention has deleted the last batch that it read, and the *old* leader delivers a new one while the consumer asks the new leader.
That cannot be told from a restore. See `known_issue_a_consumer_whose_epoch_has_expired_is_sent_back_if_an_old_leader_serves_it_late`.
