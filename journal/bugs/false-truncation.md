# After a failover, librdkafka was told that the log had been truncated, although nothing was restored

**How it showed.** In 5 of 15 runs of `audit/` with kills and restarts, a consumer reported "Partition log truncation detected", and stopped or read charges again.
The [fix for consumers that run through a restore](consumer-skips-after-restore.md) had caused it.

**Cause.** librdkafka sends OffsetForLeaderEpoch while a fetch is still in flight, and compares the answer with its position after that fetch. The answer was the true end
of the epoch that it had named. An epoch lasts one second, so the fetch had often gone beyond it.

**What was tried first.** A consumer was sent back only if the log had no batch of the epoch that it named. That missed a restore from a snapshot that was taken within the second of the
consumer's last batch. And if retention had deleted that batch, the race was as before.

**Fix.** Java and franz-go have no such race, and are told the true end. So is librdkafka, but only when no fetch can move it any more (`api/offset_for_leader_epoch.rs`).

- If the connection on which it asks has already carried records of that partition, no restore has come since, and the answer is the end of the partition.
- Otherwise, an answer below the end of the partition is put off with `REQUEST_TIMED_OUT`. librdkafka fetches nothing, and asks again in half a second, with the epoch that it has by then.
  It is answered once it has named the same batch's epoch and the same leader's epoch for 250 ms. By then it has handed the partition to the new leader's thread, and drops what the old leader sends.

**Tests.** In `crates/tagline/tests/kafka/leaders.rs`: `librdkafka_is_told_where_an_epoch_ends_only_once_it_has_stood_still`,
`librdkafka_whose_epoch_has_expired_is_not_sent_back_while_an_old_leader_may_serve_it`, `a_consumer_that_is_being_served_is_not_sent_back_because_its_epoch_has_expired` and
`a_consumer_whose_last_batch_was_undone_within_the_second_of_the_backup_is_sent_back`.

**Cost.** At a new leader, librdkafka waits half a second more if the partition has a batch from a later second than its last. The race is still in librdkafka. To meet it, the old leader's thread
would have to stall for half a second, and then deliver in the moment between the second question and its answer, together with new metadata.
A longer wait would only move that limit, and an answer that is never below the end misses restores. The node's part in the race is shown by
`known_issue_a_fetch_that_is_half_a_second_late_takes_librdkafka_past_the_end_of_its_epoch`.
