# A drain gave one of three racks the majority of every shard

**Found by** a test of the operator's tools on real processes.

**How it showed.** Shards had five replicas, on racks of three, two and one nodes. A live node of the second rack was drained. That succeeded without a warning, and left three replicas of every shard on the first rack.
Without that rack, none of 100 records was acknowledged.

**Cause.** A drain counted the nodes that it would leave, but not their racks, although `tagline settings --replicas 5` refuses the same layout.

**Fix.** The controller refuses such a drain (`Catalog::check_racks_without`). It still takes one of a node that is down, since that is the documented way to give up a lost rack.

**Test.** `a_drain_that_would_put_three_of_five_replicas_on_one_of_three_racks_needs_a_dead_node`, in `crates/controller/tests/controller/racks.rs`.

**Cost, and what remains.** The operator must first add a node, or go back to three replicas. A drain that leaves only two racks is still taken, and `status` does not warn of a rack that holds a majority.
