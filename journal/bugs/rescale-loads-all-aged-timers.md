# A rescale loaded all young aged timers at once

**Who found it.** The independent test of jobs in Rust on 2027-01-08 found it, with the case `rescale-loads-all-aged-timers`.

**How it showed.** With 1,500,000 young timers and `--memory 150MiB`, a rescale took a worker to 700 MiB, and four of its threads were abandoned as hung.

**Cause.** A new task collected and queued all of its parents' timers in the one turn of its takeover.

**Fix.** It now copies 2,048 at a time (`Division::InSteps`), with evictions and commits between. Until it has all, it counts as not having taken over, so a crash starts the copy again.

**Test.** `young_aged_timers_are_handed_over_in_many_commits_and_a_crash_between_those_loses_none`.

**What remains.** The task's events wait during that copy. Events that wait for a table, or to be sorted, are still taken over at once.
