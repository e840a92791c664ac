# A jump of both clocks for two seconds left all later clicks unbilled

**How it showed.** It was found in [a review](../reviews/clock-gaps.md#a-second-review). In `a-pause-carries-watermarks-ahead`, both clocks of the only node jumped by 25 minutes, and a producer shared the error.
The wall clock was put right after two seconds, and yet 0 of 100 later clicks were charged. Clicks [went unbilled](clock-step-during-failover.md) in the same way before there was a steady time.

**Cause.** The steady time believes no outage, but it advanced by all the time that the leader had counted. That includes a pause, which looks the same as a jump of both clocks.

**Fix.** The steady time advances only by the time in which the leader ran. It takes a pause for a step of the clocks: it jumps over one of up to a minute, and catches up with a longer one at double speed.

**Tests.** `the_steady_time_makes_no_leap_over_a_pause_whatever_the_wall_clocks_show`, and `a_jump_of_both_clocks_on_most_nodes_is_noted_in_later_records_as_a_leap` in the simulator.
What jobs do with such a mark is tested in `crates/billing/tests/clocks.rs`.

**Cost.** After a real suspension of over a minute, billing's windows are late for about as long again unless an operator accepts the clocks, and other jobs pause for up to 30 s. An outage already cost the same.
A leader that is paused for more than half of the time falls further behind meanwhile, as [a review](../reviews/pauses-and-acceptances.md) found.
