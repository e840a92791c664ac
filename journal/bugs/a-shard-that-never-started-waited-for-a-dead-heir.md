# A shard that had never started waited for ever for a dead node that it was once to move to

**How it showed.** `simulate log --seed 160459506779076` failed Progress. Before a shard of three had elected its first leader, it was to move to a fourth node,
which was then destroyed. The three founders all answered each other with empty logs, and vouching did nothing.

**Cause.** The [fix for vouching during a drain](vouch-during-a-drain-empties-a-shard.md) took any silent holder that is not a founder for one that may have the
only copy. One node cannot have the only copy of a shard of three, unless another has lost its disk.

**Fix.** An empty replica refuses the operator's word only if the holders that are silent, with those that know of a loss, could be half of the voters
(`Standing::may_hide_a_commit`). A vouch that is refused now changes nothing. It used to clear the replica's note of its loss, which this count relies on.

**Tests.** In `crates/sim/tests/simulator/returning.rs`, `a_shard_that_never_started_does_not_wait_for_ever_for_a_node_that_it_was_to_move_to`, and for the other
side `wiped_replicas_wait_for_the_heir_with_the_only_copy_however_often_they_are_vouched_for`.

**Cost.** A vouch that was refused must be given again once the silent node is back, if `status` still asks for it.

**What remains.** A disk that was rolled back to before the shard's first entry knows of no loss. To vouch for it is to give a false word, as for any restored disk.
