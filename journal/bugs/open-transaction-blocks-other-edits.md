# One open transaction kept all edits of a shard from being confirmed

**Found by** a review of the known issues.

**How it showed.** By reading. While a new job waited for a transaction that had written to its output, no stream on that shard could be deleted or changed, for up to a day.

**Cause.** The shard had taken the catalog's policy, and said that batches were still staged. The controller treated that as no answer.

**Fix.** From format 23 on, the controller notes that the shard has the policy, and only changes to jobs' outputs go on waiting. An [administrator can abort](administrator-cannot-abort-a-transaction.md) the transaction too.

**Tests.** `a_job_does_not_start_on_an_output_to_which_a_transaction_may_still_commit` now deletes a stream and creates it again meanwhile.

**What remains.** Another new job with an output on that shard waits too, since the shard does not say which output is staged.
