# The rescale of a busy job never ended

**Who found it.** The independent test of large sizes on 2027-01-08 found it, with the case `rescale-of-a-busy-job-never-ends`.

**How it showed.** A job that changed 10 MB of state a second went from one task to 64. After a minute its new tasks had started again over 700 times.

**Cause.** The old task went on trimming its changelog, and each trim overtook the new tasks that were copying it.

**Fix.** An old task puts off its trims for 15 minutes while its job is rescaled. Holds by the new tasks would have been exact, but a stuck rescale would then fill the disks.

**Test.** `no_trim_overtakes_a_new_task_that_is_slow_to_copy_its_parents_state`.

**Cost.** During a rescale the log keeps up to 15 minutes more of the old changelogs. A copy that falls further behind than that still starts again.
