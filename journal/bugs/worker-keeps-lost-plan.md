# A worker that ran through a restore went on billing by parameters that the restore had undone

**How it showed.** In `worker-keeps-lost-plan`, billing is upgraded after a backup, the nodes are restored, and it is upgraded again with another lateness while
its worker is paused. The worker went on with the first upgrade's lateness, and valid clicks were not charged.

**Cause.** Plans were named by job id and revision, and a restored catalog gives out both again. So the controller did not send the new plan, and the worker would not
have made its tasks afresh if it had. A task that the restored log refused also fenced again with its old claim and plan, without waiting for the controller.

**Fix.** A beat names each plan by a checksum of its contents, and a worker compares plans and not their numbers. After a broken connection, a task doubts its claim
until the log has shown that it knows the task's fence. If the task has to start again before then, it waits, and its worker asks the controller for a new claim,
which comes with the present plan (`stream/src/worker/runner/rollback.rs`, `control/src/controller/restore.rs`).

A task may also have been given its plan just before the restore, and fence only after it. So the answer to a fence says how long ago the shard had its last
[cold start](marker-outlives-restore.md). If the worker asked for the task's claim before then, the task waits for a new one too.

**Tests.** `a_revision_whose_number_is_given_out_again_replaces_the_undone_one`, `nor_by_one_that_it_had_not_begun_before_the_restore` and
`a_task_commits_nothing_by_an_undone_plan_while_it_has_not_heard_from_the_controller`, in `crates/sim/tests/simulator/restores.rs`. The controller's side is in
`crates/control/tests/controller/restores.rs`.

**Cost.** A task that fails or is replaced between a broken connection and its next saved marker starts again only once the control shard answers. After a power cut,
a task that was assigned before its shard had a leader waits for one more beat and fences twice. Beats and fences have a new format.

**What remains.** The second check trusts that a worker's monotonic clock runs while the nodes are down, which it may not in a virtual machine that is suspended.
See `known_issue_a_worker_whose_clock_stood_still_through_a_restore_begins_an_undone_plan`. The wait for the control shard is shown by
`known_issue_a_task_that_fails_just_after_a_broken_connection_needs_the_control_shard`.
