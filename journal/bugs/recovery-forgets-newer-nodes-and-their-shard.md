# A recovery forgot newer nodes and their shard

The independent test of backups and recovery on 2027-01-08 found it, with the case `recovery-forgets-newer-nodes-and-their-shard`. The plan said that a new shard would lose nothing. But the controller went on from a catalog that was older than that shard, its nodes exited, and 0 of 1,000 records could be read.

**Cause.** The controller asked only the nodes that the old catalog listed for a later one, and waited for one second.

**Fix.** It asks every node that its node's topology or any answer names, and waits for each (`controller/src/agent/recovered_catalog.rs`).
If the topology is still newer than every catalog, the catalog takes its nodes and shards from it.
The wait is bounded, because a survivor that died just then would otherwise leave the cluster without a controller and without a plan.

**Test.** `a_catalog_takes_up_a_later_topology_of_its_own_history_only`, and the case itself.
