# A frozen worker could end a rescale that a rollback had undone

**Found by** reading, when rescaling was written.

**Cause.** A worker's beats repeat each task's last report. If all data directories were copied back while it was frozen, its first beat said `Settled` before any task had noticed a broken connection.
The controller would then delete the old generation, which the restored tasks still need.

**Fix.** The worker counts how often it has found a controller again, and tells its tasks. A beat says `Settled` only on the connection that last answered, and only for a task that has
saved a marker since it heard of that count. The log refuses such a marker after a rollback. Nothing that is sent changes its format.

**Cost.** Each task of a rescaled job commits once more after the controller has changed.

**Test.** `a_controller_that_may_have_been_restored_hears_of_a_settled_task_only_once_that_has_checked`. The scene was not set on real processes.
