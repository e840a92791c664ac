# Any broken connection made a failing task forget its failure, which is all that halts a rollout

**How it showed.** By reading, and then in the simulator. A task that waits to try again [asks for a new claim](worker-keeps-lost-plan.md) whenever one of its worker's
connections breaks. Its report of the failure went with the old claim. Until it failed again, the controller was free to move healthy tasks to the failing revision.

**Cause.** A renewed claim was treated like any new duty.

**Fix.** The task keeps its error and its pause between attempts (`worker/src/runner/rollback.rs`), and the worker's beats keep its last report (`metadata/src/worker_session.rs`).

**Tests.** `a_failing_task_still_says_so_when_a_broken_connection_gets_it_a_new_claim` in `crates/sim/tests/simulator/restores/claims.rs`, and
`a_failure_stays_in_the_beats_while_its_tasks_claim_is_renewed` in `crates/controller/tests/controller/worker_session.rs`.

**Cost.** None.

**What remains.** A task of the old revision that needs a new claim during a halted rollout gets the failing revision with it, as after its worker's death. If its worker lacks that code,
it waits until the job is rolled back or upgraded.
That is no bug. The guarantees say that no task is started with an older version once an upgrade is accepted, and a new claim is a new start.
`a_task_that_loses_its_worker_during_a_rollout_goes_only_to_the_new_version` requires it, and `a_rollout_halts_while_the_new_version_fails_and_can_be_rolled_back` shows the way out.
