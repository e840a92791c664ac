# A shard stops if one follower is full and the other cannot hear the leader

**How it showed.** [A review](../reviews/last-tests.md) found it in the simulator. One follower of three is full and behind, and the link from the leader to the other is cut in that direction only.
Nothing commits, not even a trim, until the link is mended or there is room. Nothing is lost.

**Cause.** `counted_on` in `log/src/replica/room.rs` takes a follower for absent only if it is silent. One that hears nothing still sends, so the leader keeps counting on it,
and never tells the full follower that it is [needed](full-follower-is-needed.md).

**Test.** `known_issue_a_shard_commits_beside_a_full_follower_although_the_other_hears_nothing`, in `crates/sim/tests/simulator/deferred_copies.rs`, is expected to fail.
