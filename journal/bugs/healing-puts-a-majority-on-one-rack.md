# After a rack's loss, healing puts a majority of a shard on one rack

**How it showed.** In run 14903 of [the audit](../audit.md), a rack was lost and its replicas were rebuilt on the others. It had been back for under ten seconds when another rack died.
Three shards stopped for as long as that one was dead, although only one rack was down. They went on when it returned, and every answer was right.

**Cause.** The controller replaces a dead replica with the spare that shares a rack with the fewest others, even if every spare shares one (`controller/src/replica_moves.rs`). With two racks left, one of them then holds two replicas of three.
When the lost rack returns, the replicas spread out again, but that takes a copy for each shard, and a node takes part in only one such move at a time.

**Fix.** A dead replica is replaced only if no rack then holds a majority of the shard, or if its rack was as crowded before. Racks that are down count as racks, so a cluster that only ever had two heals as before.
The control shard no longer shrinks from five replicas to three onto two racks either. Draining a dead node says that it will not return, and lifts the rule for its replicas. So does a recovery that has left a shard fewer than three voters.

**Cost.** With three racks and one away, a shard has two copies until the rack returns or an operator drains it. It used to have three after half a minute. So one more lost node now stops its shards, where only a second rack did.

**Tests.** `healing_after_a_racks_loss_leaves_no_majority_on_one_rack` and `a_lost_rack_is_healed_onto_the_other_two_once_its_nodes_are_drained`, in `crates/controller/tests/controller/shards.rs`.
