# A job without event time reorders its output for the next job

**Open.** This is what [announced watermarks](../chained-jobs.md) leave.

**How it shows.** A job shuffles its rows and has no window, timer or join by time, as with `DISTINCT` or `scan`. The next job has windows by a column of those rows.
After an outage of the first, its input partitions reach each output partition at different speeds, so the second takes punctual rows for late. If the first has fewer tasks than partitions, the second closes no window.
A job that only filters passes on whatever order its own input has.

**Cause.** The first job has no watermark that it could vouch for. Its shuffle may carry none, and if it does, nothing makes its user keep that moving.

**Options,** none of which was built.

| option | verdict |
| --- | --- |
| Announce whatever watermark reaches the sink | One quiet input partition, which harms such a job in no other way, would stop its readers' windows. Readers of billing's `charges` would meet that. |
| Let the reader treat each writing task as a partition | It cures shared and unwritten partitions, but not the backlog of one task's several inputs, or a task without keys. |
| Announce how far the inputs have been read in the log's order, with witnesses by that order | It needs no event time, and ticks keep it moving, so it seems the right cure. Each shuffled event would have to bring its position, which changes the shape of running jobs. |

**Meanwhile,** put the window in the same job, or give the reader a lateness above the longest outage. `tagline sql` refuses a window that is sure to wait for such a SQL job's empty partitions.
The test is `known_issue_a_job_without_event_time_makes_the_next_jobs_rows_late`.
