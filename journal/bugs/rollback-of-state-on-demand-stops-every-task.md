# Taking away a job's only state on demand stopped its tasks

**Found by** an independent test of jobs in Rust, by a model that had not written the code. The case is `rollback-of-state-on-demand-stops-every-task`.

**How it showed.** After the rollback of an upgrade that had added a large `scan`, the task failed for ever, saying that slices were no longer in the log.

**Cause.** The last marker names the point from which a task that fetches state on demand must replay. A task with no such state started there too, and then rightly found its replay too short.

**Fix.** `Task::recent_start` gives that point only to a task that can fetch the rest.

**Test.** `a_job_goes_on_after_a_rollback_takes_away_its_only_state_on_demand` in `crates/stream/tests/jobs/evolving_state.rs`.
