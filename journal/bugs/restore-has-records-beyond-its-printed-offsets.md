# A restored cluster had records beyond the offsets that the restore printed

**Found by** a test of the operator's tools.

**How it showed.** In 8 of 12 restores, the documented resend stored 4 to 12 records twice.

**Cause.** A transaction could be decided before a backup's cut and published after it. The restored shards finished it, and the report knew only what had been published.

**Fix.** From format 23 on, preparing a cut holds back new decisions, and lets the steps that publish a commit go on. A home answers only once it has no commit that is unfinished, and the cut is set only once all have answered.

**Options that fail.** To print higher offsets is not enough, since other producers' records can lie before the transaction's in the old cluster.

**Tests.** The case, and `a_cut_is_prepared_only_once_the_commits_that_were_decided_are_published`.

**Cost.** Producers wait for those commits too, within the same limit for each attempt. A backup fails if a commit outlasts all of its attempts. A restore from cold copies has no cut, and still finishes such transactions.
