# The first drain of a lost rack never ended

**Found by** a review of the fix to rack placement, which had caused it. The review's script then showed it on real processes.

**How it showed.** Six nodes stand on three racks, and one rack dies. `tagline drain` of its node with the control shard's replica gave no answer in 40 s.

**Cause.** The control shard must then shrink to three replicas on two racks. `Planner::narrower` waited for the rack's other dead node instead.

**Fix.** Draining a dead node gives its rack up, as it does where a replica is replaced.

**Test.** `the_first_drain_of_a_lost_rack_ends_although_the_control_shard_must_shrink`.
