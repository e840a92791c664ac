# A leader whose disk hung kept its lead if another node was sick

**How it showed.** In `hung-leader-beside-an-unvisited-node`, one node called itself sick because a Kafka client had vanished. The leader's disk then hung, and nothing was acknowledged again, although two replicas were sound.

**Cause.** Only a minority of nodes may be [sick](../sick-nodes.md), because commits need the others whoever leads. That rule counted a node whose sickness has nothing to do with commits. It also held for a leader that commits nothing at all.

**Fix.** A node that has only lost its clients does not count towards that minority, and is not held back by it. A node whose sync has taken two seconds gives way whoever else is sick, and hands over to a sick replica if no other keeps up.

**Tests.** `a_hung_leader_hands_over_beside_a_node_that_has_lost_its_clients` in `sim/tests/simulator/lasting_faults.rs`, and `a_node_whose_syncs_hang_gives_way_whoever_else_is_sick_but_one_that_is_only_slow_does_not` in `node/src/health/tests.rs`.

**Cost.** Each message between nodes is one byte longer.
