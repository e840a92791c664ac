# A test of a move set its scene only if the newcomer caught up at the right moment

**How it showed.** `a_move_does_not_end_on_the_word_of_a_follower_that_deferred_its_copy` waited in vain for the newcomer's vote, after unrelated changes had shifted the run's timing.

**Cause.** The test was wrong. It cut the newcomer off as soon as that had caught up, and expected it to get its vote all the same. A leader gives the vote only to a replica that has kept up for some periods,
so it rightly withheld it when the cut came too early.

**Fix.** An undisturbed run of the same seed shows when the vote comes, and the test cuts the link 30 ms before that. It now also asserts that the last record came before the vote. The rest is unchanged.

**Test.** The same one. It fails if a move may end without `can_spare_old_voters`. **Cost.** None.
