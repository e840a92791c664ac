# The metrics could show a stalled job as well, with no sign of doubt

**How it showed.** On a loaded machine, `control/stalls.rs` read 0 for `tagline_job_tasks_stalled` while a task kept failing. The test was then changed to scrape again, which [a review](../reviews/changed-tests.md) found to be looser.

**Cause.** If the log does not answer in time, a status has only the tasks' own word. The command line and the JSON mark that as unconfirmed, but the metrics did not.

**Fix.** `tagline_job_tasks_unconfirmed` counts such tasks, and the guide says to watch it. The console's page still does not show the mark.

**Test.** `a_task_that_keeps_failing_in_its_last_batch_shows_everywhere` waits for a page on which that number is 0, and judges that page.

**Cost.** One more series for each job.
