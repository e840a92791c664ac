# The first row by PROCTIME() was a later one

**Found by** [a model's review](../reviews/sql-order-and-lookups.md).

**How it showed.** Of 12 versions of a key in four partitions, the first by `PROCTIME()` was the sixth.

**Cause.** The first row to reach the key's task was given at once.

**Fix.** Such rows are timed by the log, and wait until the watermark has passed them. Quiet partitions follow the log's clock, so the wait is up to about 3 s.
A row has only one time. So it still cannot wait if the query also needs its event time, or behind a window, which `known_issue_the_first_row_by_proctime_cannot_wait_if_event_time_is_used_too` shows.

**Test.** `the_first_row_by_proctime_is_the_first_in_the_log` and `the_first_rows_by_proctime_do_not_depend_on_event_time_crashes_or_rescales`.
