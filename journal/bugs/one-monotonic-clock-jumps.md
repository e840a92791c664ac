# A jump of one node's monotonic clock deleted fresh records and groups' offsets

**How it showed.** In `one-monotonic-clock-jumps`, one of three nodes jumped eight days. 98 of 340 fresh records and the offsets of 4 of 8 groups were deleted.

**Cause.** A shard's uptime added up whatever its leader's monotonic clock measured. The other nodes could not outvote it, since the leader ran their last
known wall clocks on by that same clock. A group's coordinator aged offsets by it directly.

**Fix.** A leader counts time only as far as its monotonic clock and the median of the wall clocks have both advanced (`replica/stopwatch.rs`). A leap of one
waits ten seconds for the other, so that a cluster that wakes from a suspension goes on. Peers' clocks are run on by a time that leaves out gaps of over
three seconds, so a leader is outvoted even if both its clocks jump. Offsets [age by the uptime](old-groups-never-lapse.md).
A worker counts at most three seconds from one look at its clock to the next towards a job's `history`, so a jump there does not cut that short.

**Tests.** `a_jump_of_the_leaders_monotonic_clock_ages_nothing_even_if_its_wall_clock_goes_along` in the simulator, which also has the jump among its random
faults; the tests in `stopwatch.rs`; `a_jump_of_the_coordinators_clock_ages_no_offset`; `a_jump_of_a_workers_clock_does_not_cut_the_history_short`.

**Cost.** None that was measured. Time is not counted while most wall clocks go backwards.

**What remains.** A jump still ends the sessions of that coordinator's consumers, which costs a rebalance.
A shard with one replica believes a jump of both its clocks, and so does any shard if most of its nodes make the same one. Retention can then delete fresh records
(`known_issue_a_shard_with_one_replica_believes_a_jump_of_both_its_clocks`). Nodes that were really suspended for that long read the same from their clocks.

**A fix is left to try.** Such a gap could age nothing, as an outage does. Records would then be kept for longer after a real suspension. The gap must still count for the logged time, or each
long suspension would refuse producers until an operator accepts the clocks. That has not been built.
