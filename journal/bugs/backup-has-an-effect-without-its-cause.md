# A backup had an effect without its cause

The independent test of suspected bugs on 2027-01-08 found it, with the case `backup-has-an-effect-without-its-cause`. Kafka clients read an order on one shard and then wrote its receipt to another. If the backup's command lost the CPU for 15 ms at a time, a restored cluster had receipts without orders.

**Cause.** Each shard passes the cut when the command's request reaches it. A Kafka request carries no stamp, so a shard that had yet to pass took a receipt whose order lay beyond the cut.

**Fix.** A leader keeps publishes back from the cut's preparation until it is told to pass the cut (`node/src/replica/write/cut_pause.rs`). It queues them, because a refusal would reorder the records of producers that are not idempotent.
From format 21 on, a publish that gets by, after a timeout or a change of leader, spoils the cut, and the backup takes another.

Producers now wait for about two commits once in each backup, which [the first design](../backups.md) had avoided. No design can do without that: a shard cannot tell whether another has passed, so before it passes itself it must stop taking such records.

**Test.** `a_backup_has_no_published_record_without_one_that_was_acknowledged_before_it_was_sent` and `a_publish_that_would_lie_below_a_cut_spoils_it_from_format_21_on`.
