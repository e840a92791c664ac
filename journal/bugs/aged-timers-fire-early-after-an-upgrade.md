# Aged timers fired early after an upgrade

**Who found it.** The independent test of jobs in Rust on 2027-01-08 found it, with the case `aged-timers-fire-early-after-an-upgrade`.

**How it showed.** 82 of a job's first aged timers fired within 20 s, with a grace of 40 s.

**Cause.** The old senders announced no age, so their last events counted as being as old as the job.

**Fix.** The stage's settled age stands still for one grace from the first age that it hears (`task/aging/first_grace.rs`).

**Test.** `the_first_aged_timers_of_an_old_job_wait_for_the_grace_of_events_that_were_on_their_way`.
