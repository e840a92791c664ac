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

**Why a recovery cannot list all that it tears.** Take two runs in which a shard loses the end of its log. In one, that end had opened, staged and published a transaction's part. In the other it had nothing.
If the transaction's home was the same shard, the survivors differ only by some records on another shard, and published records name no transaction. A home elsewhere remembers only each name's last transaction, and no shards once that is finished.
So a list would have only the commits that were under way, which are logged, and would pass for complete.

**A sibling that could be fixed.** [A forced skip](forced-skip-loses-later-records.md) aborted nothing, so an open transaction could commit without the batch that the skipped entry had staged.
