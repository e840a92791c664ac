# A follower with a slow disk was taken for absent in a new term

**How it showed.** [A review](../reviews/one-way-cuts.md) found it in the simulator. One follower of three was full and behind, the other took 800 ms for a sync, and the leader restarted.
The full follower was told that it was needed and deferred its copy, and producers were refused as if the disks were full. Nothing was lost.

**Cause.** The [fix for one-way cuts](one-way-cut-beside-a-full-follower.md) assumed that heartbeats are answered without the disk. In a new term, the answers wait until the follower has stored that term, which can take two syncs.

**Fix.** A leader waits four seconds for a follower's first answer in a term, and one second for later ones (`UnansweredTicks` in `node/src/replica/disk_full/admission.rs`).
The follower could have said at once that it hears the leader, but one whose disk hangs would then be counted on for ever.

**Test.** `a_slow_follower_is_still_counted_on_in_a_new_term`, in `crates/sim/tests/simulator/one_way_cuts.rs`, had a record refused before the fix.
`a_trim_commits_although_a_follower_has_never_heard_the_new_leader` shows that the wait ends.

**Cost.** If a one-way cut is older than the term, a shard with a full follower stands still for four seconds instead of one. No message or format has changed.

**What remains.** A follower whose node sends nothing at all for a second is absent, as it always was, even if it is only waiting for its disk to store the term.
