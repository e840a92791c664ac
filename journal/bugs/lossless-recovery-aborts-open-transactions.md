# A recovery that lost nothing aborted open transactions

**Found by** a review of the known issues.

**How it showed.** The plan said that nothing would be lost. The commit was then fenced, and none of its 100 acknowledged records was left.

**Cause.** Every recovery aborted the shard's transactions, in case a survivor ran on an old copy of its disk.

**Fix.** It does so only if the plan accepts a loss on that shard, or its log has holes. A recovered home still aborts the transactions that have written to another shard which loses records. From format 23 on, giving up damaged slices also aborts the open transactions that had staged them, which could commit without them before.

**Tests.** The case, `a_recovery_that_loses_nothing_aborts_only_what_has_written_to_a_shard_that_does` and `an_open_transaction_whose_batches_are_given_up_is_aborted`.

**Cost.** If a survivor secretly runs on an old copy of its disk, a transaction can now commit without its last batches. Plain records are lost then too.

**Why a loss can still tear a transaction.** A commit that was published on two shards may have been read on both. If one of them then loses its part with its disks, nothing can bring that back, and to take away the other part would lose confirmed records that are intact.
A rollback of every disk to the middle of a transaction leaves just what a power cut at that moment would, and `EndTxn` does not say how many records were sent. To abort open transactions at every such start would cover it.
But Flink counts on committing a transaction that it has checkpointed, so each ordinary power cut would then lose its records. Neither was built.
