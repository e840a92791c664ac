# A recovery trusted the slower of two clocks

[A review](../reviews/last-fixes-for-format-19.md) found it by reading. With two survivors of which one had a slow clock, offsets jumped only as far as the logged time. The lost replicas might have given out higher ones, and a consumer would then skip records.

**Cause.** The plan took the time that most clocks had reached, which for two is the lower.

**Fix.** If the nodes' clocks are evenly divided, the operator's clock decides between them.

**Test.** `nor_do_they_jump_less_because_one_of_two_survivors_has_a_slow_clock`.
