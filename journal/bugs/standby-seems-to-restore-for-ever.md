# A standby that had caught up could seem to be restoring for ever

**How it showed.** Seed 61004259 of `simulate job` waited in vain for every task to settle. Its worker had no report of one standby, although that was following its changelog. No answer was wrong. There is no case.

**Cause.** A worker drops the report of a task that is no longer among its duties. A busy thread sees only the latest duties, so it missed that a standby was taken away and given back.
A thread reports only changes, and an idle standby has none. A running task is not affected, because it comes back with a new claim.

**Fix.** Whenever a thread gets new duties, it reports its standbys again by its next sweep.

**Test.** `a_standby_that_is_taken_away_and_given_back_while_its_thread_is_busy_reports_again` in `crates/sim/tests/simulator/tasks.rs`. The seed passes too. [A review](../reviews/drains-and-vouches.md) could not break the fix.

**Cost.** One more report for each standby at each change of a worker's duties.
