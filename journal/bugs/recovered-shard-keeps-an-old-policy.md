# A recovered shard kept an old policy

The independent test of backups and recovery suspected it on 2027-01-08, by reading. A data shard that had lost a deletion would have kept that stream's records, and one that had lost a job's start would have let clients write its outputs.

**Cause.** The controller sends a shard the policy when that changes, and when it takes office. A recovery of a data shard alone is neither.

**Fix.** It also sends the policy when a shard's milestone shows the jump in terms that a recovery makes.

**Test.** `a_shard_that_was_recovered_under_the_same_controller_is_sent_the_policy_again`.
