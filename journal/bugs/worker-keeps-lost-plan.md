# A worker that ran through a restore went on billing by parameters that the restore had undone

**How it showed.** In `worker-keeps-lost-plan`, billing is upgraded after a backup, the nodes are restored, and it is upgraded again with another lateness while
its worker is paused. The worker went on with the first upgrade's lateness, and valid clicks were not charged.

**Cause.** Plans were named by job id and revision, and a restored catalog gives out both again. So the controller did not send the new plan, and the worker would not
have made its tasks afresh if it had. A task that the restored log refused also fenced again with its old claim and plan, without waiting for the controller.

**Fix.** A beat names each plan by a checksum of its contents, and a worker compares plans and not their numbers. A task goes on from a fence only if the shard's answer
shows that its claim, and so its plan, belongs to the log's present history (`worker/src/runner/rollback.rs`). Either of two things shows that:

- The fence before this one was the task's own, under the same claim.
- The shard has had no [cold start](marker-outlives-restore.md), or the worker's thread had heard of the last one before the worker asked for the claim. Each cold start has a random name.

Otherwise the task keeps its state and waits, and its worker asks the controller for a new claim, which comes with the present plan (`controller/src/restore.rs`).

A first fix compared the age of the cold start with the age of the claim. That failed for a worker whose monotonic clock stood still, as in a suspended virtual machine.
It also made a task that failed just after any broken connection wait for the control shard. The present rule uses only the order of events.

A shard that was added after the restore had had no cold start, and took any claim. A task that had been moved there went on committing by the undone plan. So a shard's
first proposal is now a cold start too, unless the shard was founded with its cluster (`node/src/replica/rejoin/cold_start.rs`).

**Tests.** `a_revision_whose_number_is_given_out_again_replaces_the_undone_one`, `nor_by_one_that_it_had_not_begun_before_the_restore` and
`a_task_commits_nothing_by_an_undone_plan_while_it_has_not_heard_from_the_controller`, in `crates/sim/tests/simulator/restores.rs`.
`a_worker_whose_clock_stood_still_through_a_restore_begins_no_undone_plan` and `a_task_that_fails_just_after_a_broken_connection_needs_no_controller` are in `restores/claims.rs`,
with `a_shard_that_is_added_after_a_restore_takes_no_commit_by_an_undone_plan`.
The controller's side is in `crates/controller/tests/controller/restores.rs`.

**Cost.** On a shard that was added later or has had a cold start, the first tasks that each thread takes over there wait for one more beat, and fence twice.
A task whose claim was undone fences once before it finds out, which restarts its rightful successor. Beats and fences have a new format.
