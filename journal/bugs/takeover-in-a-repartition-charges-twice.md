# A takeover during a repartitioning charges impressions twice

**Found by** a review of billing and its engine at release 0.6.0. Its case of this name is a race: it charged about 140 of 2,000 twice in two runs, and none in five others.

**Cause.** The new instance began a segment after the move had walked its keys. The rest is as in [the bug without a fault](repartition-during-archiving-charges-twice.md), and so is the fix.

**Test.** `a_crash_at_any_step_of_a_move_that_begins_at_any_step_of_a_segment_changes_no_outcome`.
