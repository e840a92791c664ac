# An administrator could not stop a job

**Found by** an independent test of the operator's tools on 2027-01-09, by a model that had not written the code. Its case is `administrator-cannot-stop-a-job`.

**How it showed.** On a secured cluster, `tagline job stop` by a user with `--admin '*'` always failed after 30 s.

**Cause.** [An earlier fix](frozen-worker-commits-for-a-stopped-job.md) had the command fence the job's tasks, which no user may do.

**Fix.** When a user stops a job, the controller's node fences its tasks before it confirms the edit.

**Test.** `a_job_that_an_administrator_stops_is_fenced_by_the_controller`, in `crates/tagline/tests/security/jobs.rs`.
