# The last of many tasks on one thread were never shown as running

**How it showed.** In `many-tasks-on-a-thread-are-seen-to-run`, a job of 6,000 tasks ran on one thread, and `job start` never saw them all run.

**Cause.** The thread passes its tasks' reports on through a bounded queue, and always began with the lowest task. Their reports changed again before the higher ones had a turn.

**Fix.** Tasks take turns (`Worker::poll_report`). It costs nothing.

**Test.** `every_task_is_reported_although_reports_change_faster_than_they_are_polled` in `worker/src/tests.rs`.
