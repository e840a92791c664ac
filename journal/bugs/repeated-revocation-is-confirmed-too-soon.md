# A revocation that was asked again was confirmed too soon

**Found by** an independent test of [the first fix](removed-user-keeps-access-at-a-cut-off-node.md) on 2027-01-09, by a model that had not written the code. Its case is `repeated-revocation-is-confirmed-too-soon`.

**How it showed.** While a shard's majority was cut off, DeleteAcls timed out. Asked again, it succeeded with no match, and the user could still write. A repeated `user remove` said that there was no such user.

**Cause.** Only an edit that changed something waited for the nodes. DeleteAcls also put its error only on the matching right, where some clients do not look.

**Fix.** The refusal of a revocation waits for the nodes too, and so does a filter that matches nothing. A right whose deletion is not confirmed fails its whole filter.

**Test.** `a_removal_is_not_confirmed_while_the_majority_of_a_shard_has_not_heard_of_it`, in `crates/tagline/tests/security/revocations.rs`.
