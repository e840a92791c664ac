# A jump of one node's monotonic clock deleted fresh records and groups' offsets

**How it showed.** In `one-monotonic-clock-jumps`, one of three nodes jumped eight days. 98 of 340 fresh records and the offsets of 4 of 8 groups were deleted.

**Cause.** A shard's uptime added up whatever its leader's monotonic clock measured. The other nodes could not outvote it, since the leader ran their last
known wall clocks on by that same clock. A group's coordinator aged offsets by it directly.

**Fix.** A leader counts time only as far as its monotonic clock and the median of the wall clocks have both advanced (`node/src/replica/clock/elapsed.rs`). A leap of one
waits ten seconds for the other, so that a cluster that wakes from a suspension goes on. Peers' clocks are run on by a time that leaves out gaps of over
three seconds, so a leader is outvoted even if both its clocks jump. Offsets [age by the uptime](old-groups-never-lapse.md).
A worker counts at most three seconds from one look at its clock to the next towards a job's `history`, so a jump there does not cut that short.

**Tests.** `a_jump_of_the_leaders_monotonic_clock_ages_nothing_even_if_its_wall_clock_goes_along` in the simulator, which also has the jump among its random
faults; the tests in `elapsed.rs`; `a_jump_of_the_coordinators_clock_ages_no_offset`; `a_jump_of_a_workers_clock_does_not_cut_the_history_short`.

**Cost.** None that was measured. Time is not counted while most wall clocks go backwards.

## Both clocks jump

**How it showed.** A shard with one replica believed a jump of both its clocks, and so did any shard if most of its nodes made the same one. After a jump of eight days,
retention could delete fresh records. Nodes that were really suspended for that long read the same from their clocks.

**Fix.** Each clock reading says how much of its time fell into gaps of over three seconds, in which the leader did not run. Records do not age by that (`shard/record_age.rs`).
The gap still counts for the logged time, so producers need no operator after a suspension. An idle leader still ticks, so its records still expire.

**Tests.** `a_jump_of_both_clocks_on_most_nodes_ages_no_record_and_an_idle_time_after_it_does`, for one of one, two of three and three of three replicas, and
`a_leap_of_both_clocks_is_a_pause_in_whichever_order_they_make_it`. The first replaces `time_that_all_clocks_agree_on_ages_records_though_it_passes_at_once`,
which demanded the early deletion, and keeps its check that producers are accepted.

**Cost.** Records are kept longer by as long as their leader was suspended or stalled, and by up to ten seconds after a jump of its monotonic clock alone.
Each proposal and each snapshot has one more number, which changed format 17. The fix was [reviewed](../reviews/clock-gaps.md).

## Both clocks jump, and offsets and producers expire

**How it showed.** That fix left the pause out of records' ages alone. The uptime still leapt, so groups' offsets lapsed, and a crowded shard forgot producers that had just written.

**Fix.** The uptime itself leaves out pauses, and the second count that records aged by is gone. A pause [no longer moves the steady time](a-pause-carries-watermarks-ahead.md) either.

**Tests.** `a_jump_of_both_clocks_on_most_nodes_adds_no_uptime_and_an_idle_time_after_it_does` in the simulator, which was the expected failure, and `a_jump_of_both_clocks_has_no_producer_forgotten`.

**Cases that had to change.** Five cases let time pass by just such a jump: `old-groups-never-lapse`, the two that start with `forgotten-producer`, and the two that end with `-numbering` and wait for a producer to be forgotten.
The first then [failed](a-pause-keeps-new-groups-out.md), and holds again in its old version too. Their lengths of time and their verdicts are unchanged.
`pass_time` in `idle_producers.py` now moves the clocks by two seconds each time that the node reads them, so the node runs through all of that time. Two months take some minutes.
[A review](../reviews/pauses-and-acceptances.md) checked that change, and found two more cases that needed it: `first-batch-acknowledged-and-lost` and `forgetting-one-producer-unorders-others`.

**Cost.** Offsets and idle producers are kept longer by as long as their leader was suspended or stalled, as they already were after downtime. If a limit on groups or producers has been reached,
newcomers wait that much longer. A snapshot has one number less, which changed format 17.

## What remains

A jump still ends the sessions of that coordinator's consumers, which costs a rebalance. [Clocks that all run fast](fast-clocks-age-records-early.md), or jump by under three seconds at a time, are believed.
The logged time follows a jump of both clocks, since that is what a suspension looks like. If the wall clocks are then put back by over 30 minutes, producers are refused until an operator accepts them.
