# A worker that ran through a restore went on billing by parameters that the restore had undone

**How it showed.** In `worker-keeps-lost-plan`, billing is upgraded after a backup, the nodes are restored, and it is upgraded again with another lateness while
its worker is paused. The worker went on with the first upgrade's lateness, and valid clicks were not charged.

**Cause.** Plans were named by job id and revision, and a restored catalog gives out both again. So the controller did not send the new plan, and the worker would not
have made its tasks afresh if it had. A task that the restored log refused also fenced again with its old claim and plan, without waiting for the controller.

**Fix.** A beat names each plan by a checksum of its contents, and a worker compares plans and not their numbers. After a broken connection, a task doubts its claim
until the log has shown that it knows the task's fence. If the task has to start again before then, it waits, and its worker asks the controller for a new claim,
which comes with the present plan (`stream/src/worker/runner/rollback.rs`, `control/src/controller/restore.rs`).

**Tests.** `a_revision_whose_number_is_given_out_again_replaces_the_undone_one` and
`a_task_commits_nothing_by_an_undone_plan_while_it_has_not_heard_from_the_controller`, in `crates/sim/tests/simulator/restores.rs`. The controller's side is in
`crates/control/tests/controller/restores.rs`.

**Cost.** A task that fails or is replaced between a broken connection and its next saved marker starts again only once the control shard answers. Beats have a new format.

**What remains.** A task that was given its plan after the backup, and whose fence had not been answered when the nodes stopped, fences on the restored log and runs
the undone plan until its worker hears from the controller. A data shard cannot tell when a claim was given, and to ask the controller after every fence that met a
broken connection would delay most takeovers that follow the loss of a machine. The test
`known_issue_nor_does_a_task_commit_by_an_undone_plan_that_it_had_not_begun_before_the_restore` shows it.
