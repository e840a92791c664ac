# A shard stopped if it lost a node while another of its replicas was too full to catch up

**How it showed.** `simulate room` found it, in one seed of fifteen. One follower of three had a small disk and had been [left behind](follower-ignores-its-quota.md) by more than it had room for.
Then the other follower stopped. Nothing committed, not even the trim that would have freed the small disk, until that node was back.

**Cause.** A replica accepted a snapshot only once it had every slice that the snapshot retains, and a trim counts only once it is committed.

**Fix.** A full follower that commits need notes the slices that it lacks as damaged, waits until a manifest has that note, and then accepts the snapshot (`defer_copy` in `node/src/replica/repair/catch_up.rs`).
It never serves those ranges, and repairs what trims leave of them when it has room. The slices are committed, so a majority has them without it. A replica whose disk has lost entries does not defer anything.
A follower with no room even for markers takes no committed entries that have records, and if commits need it, the leader sends it a snapshot instead.

**Test.** `a_trim_commits_beside_a_stopped_node_although_the_other_follower_has_no_room_to_catch_up` and `a_follower_that_deferred_its_copy_knows_what_it_lacks_after_a_power_cut`, in `crates/sim/tests/simulator/full_disks.rs`.

**Cost.** Until the repair, the node reports damage although its disk is sound, and reads of those records need another replica. This fix caused [four more bugs](deferred-copy-loses-records.md), which are fixed.
