# After a rack's outage, its nodes led nothing for good

**Found by** a test of racks that drop all packets, in the case of this name.

**How it showed.** A rack was silent for 130 s, under Java clients. Afterwards both of its nodes said "Kafka clients cannot reach it", led nothing, and kept `tagline wait` from returning.

**Cause.** An answer that times out marks a node's clients as lost, and only a request clears that. The node did not ask whether its peers had been silent too. Java calls only on leaders and coordinators, so no request came.

**Fix.** A node forgets the mark while most of its shards have known no leader for two seconds (`Node::is_cut_off`, and `server/src/link_monitor.rs`).

**Options.** A mark that expires would hand leads back, again and again, to a node that clients really cannot reach.

**Tests.** The case, in which `tagline wait` now returned 2 s after the outage. `only_a_node_that_has_long_been_without_leaders_takes_itself_for_cut_off` in `crates/sim/tests/simulator/degraded_nodes.rs` tests the verdict alone.

**Cost.** A node that clients really cannot reach, and that is then cut off from its peers for a while, leads again afterwards.
