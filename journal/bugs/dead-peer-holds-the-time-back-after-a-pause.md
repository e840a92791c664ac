# A dead peer and one slow clock held a shard's time back after a pause

**Found by** [a review of clocks](../reviews/clocks-and-security.md), by reading.

**Cause.** A peer's last reading runs on by the node's running time, which leaves pauses out. A dead peer's clock was thus behind by the pause, and with one slow clock it was the median.

**Fix.** A peer that has not been heard in the five seconds after a pause does not count, if a majority is left without it.

**Test.** `a_dead_peer_and_one_slow_clock_do_not_hold_the_time_back_after_a_pause`.

**What is no bug.** A leader that is paused for most of the time does not catch its steady time up. Its pauses look just like jumps of its clocks, so counting them would let wrong clocks move watermarks. This only delays windows.
