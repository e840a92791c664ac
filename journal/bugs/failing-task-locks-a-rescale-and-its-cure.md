# A failing task locked a rescale, and the upgrade that would cure it

**Who found it.** The independent test of jobs in Rust on 2027-01-08 found it, with the case `failing-task-locks-a-rescale-and-its-cure`.

**How it showed.** A new task took over and then failed at a bad record. The rescale stood still, and both `--cancel` and an upgrade were refused.

**Cause.** A failed task reported no step of its handover, and the controller needs those of all tasks at once.

**Fix.** A failed task goes on reporting the takeover that it has committed.

**Test.** `a_rescale_hands_over_although_a_new_task_keeps_failing_at_a_record`.
