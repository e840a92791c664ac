# A recovery made a voter of a node that was about to delete its replica

A sweep of fresh seeds found it on 2027-01-08. In `simulate recovery --seed 880103556`, the recovered shard waited for one node for ever, and `recover` had no plan.

**Cause.** A move had ended just before the disaster, but no node had the new topology yet. The recovery made a voter of every replica that answered, including the one that had left the group.
That node deleted its replica when the topology came. It still answered surveys, so the shard did not count as stopped.

**Fix.** A leaving node that the kept log has already removed gets no vote, and of two equal logs, its own is not the one that is kept.
A shard also counts as stopped if it waits for a node that no longer holds it.

**Test.** `a_node_that_has_left_the_group_is_not_made_a_voter_again`.
