# Draining a dead node waited for `--heal-after`

**Found by** a test of the operator's tools on 2027-01-09. Its case is `drain-of-a-dead-node-waits-for-heal-after`.

**How it showed.** With `--heal-after 1day`, nothing moved, although `tagline wait` advises the drain.

**Cause.** Evacuation waits until all replicas are alive, and replacement until one counts as dead.

**Fix.** A drained node counts as dead as soon as it has missed four heartbeats.

**Test.** `a_drained_node_that_is_down_is_replaced_before_it_counts_as_dead`.
