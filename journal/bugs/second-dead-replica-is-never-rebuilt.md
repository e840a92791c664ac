# A dead replica that could not be replaced kept a second one from being rebuilt

**Found by** a test of the operator's tools on real processes.

**How it showed.** Shards had five replicas, on racks of three, two and one nodes. The last rack's node died, and so did one of the first rack. Three shards stayed at three copies although the first rack had a spare, and a drain of its dead node did not end.

**Cause.** The controller looked only at a shard's first dead replica. If that had to [wait for its rack](healing-puts-a-majority-on-one-rack.md), it never came to the second.

**Fix.** It tries each dead replica in turn, and likewise each one that is being drained (`controller/src/replica_moves.rs`).

**Test.** `a_dead_replica_that_must_wait_for_its_rack_does_not_keep_another_from_being_rebuilt`, in `crates/controller/tests/controller/racks.rs`.

**Cost.** None.
