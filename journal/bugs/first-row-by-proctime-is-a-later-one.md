# The first row by PROCTIME() was a later one

**Found by** [a model's review](../reviews/sql-order-and-lookups.md).

**How it showed.** Of 12 versions of a key in four partitions, the first by `PROCTIME()` was the sixth.

**Cause.** The first row to reach the key's task was given at once.

**Fix.** Such rows are timed by the log, and wait until the watermark has passed them. Quiet partitions follow the log's clock, so the wait is up to about 3 s.
A row has only one time, so it cannot wait if the query also needs its event time, or behind a window's top-N. Such a query is refused, unless it resumes a job from before format 21.
The refusal says how to get the exact rows as a result that changes.

**Test.** `the_first_row_by_proctime_is_the_first_in_the_log` and `the_first_rows_by_proctime_do_not_depend_on_event_time_crashes_or_rescales`.
The rest is in `the_first_row_by_proctime_is_exact_behind_windows_of_proctime` and `first_rows_by_proctime_that_cannot_wait_for_the_log_are_refused_but_for_old_jobs`.
