# A shard all of whose replicas were rolled back served as if nothing were lost

**How it showed.** With every replica of one shard restored from a backup and the control shard left as it was, the shard took new records at the lost ones' offsets.
Only a task that had read those noticed.

**Cause.** Nothing outside a shard knew how far it had come.

**Fix.** The catalog keeps a *milestone* for each data shard: a committed entry, with the random id of its term. The leader's node offers a new one at the start of each
term, and every ten seconds while the shard is written to (`control/src/agent/milestones.rs`). The controller takes it only from a leader that has checked the last.
A leader whose log lacks the milestone refuses all calls, and `status` says so. `tagline node vouch` accepts the loss. It refuses from the moment of its election, since a call that it queued before applying its log would be carried out. A restore of all nodes from one backup takes the
catalog back too, so nothing stops.

**Test.** `a_shard_whose_replicas_are_all_rolled_back_stops_until_an_operator_accepts_the_loss` in `crates/tagline/tests/control/restores.rs`, and
`one_that_lacks_its_milestone_says_so_and_saves_nothing_until_an_operator_vouches` in `crates/sim/tests/simulator/histories.rs`.

**Cost.** One change to the catalog for each election, and for each busy shard every ten seconds. After a mixed restore, a shard that is older than the catalog needs an operator.

**What remains.** The loss itself cannot be undone. It goes unnoticed if it is less than about ten seconds of one term, or if the control shard was rolled back as far
(`known_issue_a_shard_that_is_rolled_back_no_further_than_its_milestone_does_not_notice`).
A shard does not wait for the catalog, so it serves until its leader's node has read it.
