# A leader counts on a follower that cannot write, although another could serve (open)

**How it showed.** It was found while writing the test of [another bug](wiped-follower-has-no-room-for-its-copy.md). One follower of three has been left behind for lack of room, and another program takes the last byte of the other's disk.
Nothing commits, not even a trim, until one of them is given room. Had the second follower stopped instead, the first would have [deferred its copy](full-follower-is-needed.md). No record is lost.

**Cause.** `counted_on` in `log/src/replica/room.rs` prefers the follower that lacks fewest committed entries, unless it is silent. One whose disk refuses writes lacks none and still answers, so the other is never told that it is needed.

**What was tried.** Counting a follower as absent while it is critically short of room and owes an answer makes the trim commit. That was left out, because it also holds for a moment of a sound follower with an append in flight,
so that the other would defer its copy without need. A cure should pass over only a follower that has owed an answer for long.

**Test.** `known_issue_a_trim_waits_for_a_follower_with_no_byte_left_although_another_could_serve`, in `crates/sim/tests/simulator/full_disks.rs`.
