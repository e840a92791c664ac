# Rows that backtrack were taken for a hang

**Found by** the review of limits, on real processes.

**How it showed.** 20 rows of 61 bytes had a worker abandon 3 threads, and do their work three times.

**Cause.** One match may take half a second, a turn has hundreds of rows, and nothing showed progress meanwhile.

**Fix.** Each match shows progress. The limit of steps stays, since a lower one would reject rows that running jobs have taken.

**Test.** `each_match_of_a_pattern_shows_the_watchdog_that_the_task_goes_on` in `crates/sql/tests/sql/values.rs`, and the case of this name.
