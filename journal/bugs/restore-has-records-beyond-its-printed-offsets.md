# A restored cluster had records beyond the offsets that the restore printed

**Found by** a test of the operator's tools.

**How it showed.** In 8 of 12 restores, the documented resend stored 4 to 12 records twice.

**Cause.** A transaction could be decided before a backup's cut and published after it. The restored shards finished it, and the report knew only what had been published.

**Fix.** From format 23 on, preparing a cut holds back new decisions, and lets the steps that publish a commit go on. A home answers only once it has no commit that is unfinished, and the cut is set only once all have answered.

**Options that fail.** To print higher offsets is not enough, since other producers' records can lie before the transaction's in the old cluster.

**Tests.** The case, and `a_cut_is_prepared_only_once_the_commits_that_were_decided_are_published`.

**Cost.** Producers wait for those commits too, within the same limit for each attempt. A backup fails if a commit outlasts all of its attempts.

## Cold copies, and backups of format 22

These have no such cut, so a restore from them still finishes the commits that were under way. It must, since part of such a transaction may have been read.

**No single offset can be right.** Start the old cluster again after the copy. In one run it publishes the transaction first, and in another a plain record gets in before it. The copies are the same.
An offset that counts the transaction's records is right in the first run, and in the second a resend from it skips the plain record. An offset that does not count them doubles them in both.

**What was done.** The offsets stay the lower ones, which lose nothing. `restore` and `backup show` now warn of such transactions, and list for each partition how many records of which producer the restore has beyond its offset (`log/src/shard/transactions/unpublished.rs`).
A resend that leaves those out is exact. One that goes by the offsets alone still doubles them. To refuse such copies would refuse most copies of a cluster that was killed under transactions.

**Test.** `what_a_restore_would_still_publish_is_listed_from_the_decision_until_it_is_published`.
