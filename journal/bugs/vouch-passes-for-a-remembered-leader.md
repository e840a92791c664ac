# A vouch got past its check if a returning replica remembered a leader

*Vouching has been replaced by [`tagline recover`](../recovery.md), whose page names the present tests. This fix was deleted with it.*

**How it shows.** [A review](../reviews/last-fixes.md) made this scene in the simulator. A node has lost its copy of one shard, and is copying a snapshot of another. Its machine is saved with its memory.
It catches up, and acknowledges a record that only it and the leader have. The leader dies, and the machine is restored. A peer tells it so, and its replica rightly waits for the dead leader.
An operator vouches for the sake of the lost shard, without `--force`. That should be refused, since the node knows of a loss and a peer is silent. It was taken, and the other shard went on without the record.

**Cause.** The copy ends after the replica has left Raft, and tells Raft who the leader was. The check (`NodeStatus::endangered_by_vouch`) excused a replica that names a leader and has lost nothing, since such a one used to ignore a vouch.
Since [`6a37088`](vouch-ignored-beside-a-dead-leader.md) it takes the vouch if it is out of Raft, and the check was not changed to match.

By reading, a replica can also come to this when a stop that it prepared for never comes, but its log is then current. A restart ends the state.

**Fix.** The check no longer excuses a returning replica. **Cost.** None.

**Test.** `a_vouch_is_refused_for_a_machine_that_was_restored_in_the_middle_of_a_copy`, in `crates/sim/tests/simulator/refused_vouches.rs`, failed before the fix.
