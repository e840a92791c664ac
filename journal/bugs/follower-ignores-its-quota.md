# A follower took entries whatever its room, far beyond its quota

**How it showed.** In the case `follower-ignores-its-quota`, a node with a quota of 64 MiB held hundreds.

**Cause.** A leader judged room by its own disk and the median of its group, and sent every entry to every follower.

**Fix.** A leader picks the majority that it counts on, and admits only what the fullest of those has room for (`node/src/replica/disk_full/admission.rs`). Any other follower gets no more records once a third of its reserve is used.
It is sent the trim points instead, and catches up when they have made room. To Raft this is only a link that loses entries.

**Test.** `a_follower_that_no_commit_needs_keeps_its_reserve_and_catches_up_after_a_partial_trim` and `room_is_judged_without_a_follower_that_is_gone`, in `crates/sim/tests/simulator/full_disks.rs`.
`simulate room` fills disks of unequal sizes under random faults, and demands that trims get work going again.

**Cost.** While a follower is left behind, new records have one copy fewer. If another replica then stops, it [rejoins without them](full-follower-is-needed.md). Nodes have one more level of fullness, `DiskSpace::Exhausted`, and one more message, `Needed`.
