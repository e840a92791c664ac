# A leader counted on a follower whose disk hung, although a full one could serve

**How it showed.** It was found in the review of [the same bug on a full disk](leader-counts-on-a-follower-that-cannot-write.md). One follower of three had been left behind for lack of room, and the other's disk hung.
A trim had not committed after 200 s. No record was lost.

**Cause.** A follower answers heartbeats without its disk, and the leader passed over one that stored nothing only if it was critically short of room. So the full follower was never told that it was needed.

**Fix.** A follower that reports itself sick is passed over in the same way, after four seconds in which it has lacked entries and stored none (`count_stalled_tick` in `node/src/replica/disk_full/admission.rs`). The trim now commits after 4.5 s.
Which followers a leader counts on matters only while some disk is short of room.

**Test.** `a_trim_does_not_wait_for_a_follower_whose_disk_hangs_if_a_full_one_can_serve`, in `crates/sim/tests/simulator/deferred_copies.rs`, failed before the fix.

**Cost.** If a sick follower takes over four seconds to store an entry and the other is full, the full one [defers its copy](full-follower-is-needed.md) and producers are refused, as if the sick one had stopped. No message or format has changed.
