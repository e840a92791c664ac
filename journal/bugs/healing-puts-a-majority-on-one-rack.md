# After a rack's loss, healing puts a majority of a shard on one rack

This bug is open.

**How it showed.** In run 14903 of [the audit](../audit.md), a rack was lost and its replicas were rebuilt on the others. It had been back for under ten seconds when another rack died.
Three shards stopped for as long as that one was dead, although only one rack was down. They went on when it returned, and every answer was right.

**Cause.** The controller replaces a dead replica with the spare that shares a rack with the fewest others, even if every spare shares one (`controller/src/replica_moves.rs`). With two racks left, one of them then holds two replicas of three.
When the lost rack returns, the replicas spread out again, but that takes a copy for each shard, and a node takes part in only one such move at a time.

**Fix.** None was tried. Leaving the dead replica in place would avoid this, but the shard would then stop with one more node for as long as the rack is away.
An operator who expects the rack back can choose that with a longer `--heal-after`, as [the guide](../../docs/operations.md) says.

**Test.** `known_issue_healing_after_a_racks_loss_leaves_no_majority_on_one_rack`, in `crates/controller/tests/controller/shards.rs`, is expected to fail.
It shows the controller's placement after healing. It runs no replicas, so the stop itself was seen only in the audit.
