# A later topology deleted the only recovered replica

The simulator found `recovered-replica-is-deleted-by-a-later-topology` on 2027-01-09, with `recovery` seed 11728165419087. A move to a node had been called off, and the shard was recovered from that node before it had heard so. When it did, it deleted the only copy. That takes every node that knows the later topology to be silent during `recover`. It was not staged on real processes.

**Fix.** A recovery's source keeps its replica for as long as it is the only voter. It hands the shard over to the wanted nodes, and deletes its copy then. With only that, a new disk did not find the source (seed 192983689527450). So a replica that finds no log among its peers also asks the nodes that have left, and heeds one that leads.

**Test.** `a_source_hands_its_shard_over_although_a_later_topology_says_that_it_has_left`.

**Several survivors** that the later topology all removed still deleted their copies, which a review found by reading and a simulator test then showed. Now every voter of the recovered group keeps its replica while
the shard's holders are no majority of that group. That includes a survivor which has only heard of the recovery and has no snapshot yet, or else the source is left without a majority.
Such a replica may have been away while the others handed over. So it polls the holders, and deletes its copy once one shows that the recovered shard has gone on without it.

The tests are `several_survivors_hand_their_shard_over_although_a_later_topology_says_that_all_have_left` and `a_survivor_that_was_away_while_its_shard_moved_on_deletes_its_replica`.
The cost is that a removed survivor keeps its copy until a holder answers.
