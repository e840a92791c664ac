# A leader counts on a follower that cannot write, although another could serve

**How it showed.** It was found while writing the test of [another bug](wiped-follower-has-no-room-for-its-copy.md). One follower of three had been left behind for lack of room, and another program took the last byte of the other's disk.
Nothing committed, not even a trim, until one of them was given room. Had the second follower stopped instead, the first would have [deferred its copy](full-follower-is-needed.md). No record was lost.

**Cause.** `counted_on` in `node/src/replica/disk_full/admission.rs` preferred the follower that lacked fewest committed entries, unless it was silent. One whose disk refuses writes lacks none and still answers, so the other was never told that it was needed.

**Fix.** The leader passes over a follower that it has counted on for four seconds while that follower was critically short of room, lacked entries and stored none.
The count starts again when the follower stores an entry or has more room. If several stall, they take turns of four seconds, since the leader cannot tell which of them can still write.
Passing over such a follower at once was rejected, because a sound one with an append in flight looks the same for a moment.

**Test.** `a_trim_does_not_wait_for_a_follower_with_no_byte_left_if_another_can_serve`, in `crates/sim/tests/simulator/full_disks.rs`, failed before the fix.
`a_full_follower_is_not_called_on_while_the_other_is_nearly_full_and_slow_but_still_writes`, in `deferred_copies.rs` beside it, guards against a fix that goes too far.

**Cost.** Commits still wait for those four seconds. A full follower now also defers its copy if the other is critically short of room and takes longer than that to store an entry. No message or format has changed.
