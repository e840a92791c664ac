# A task that was stuck while it restored its state was never replaced.

**How it showed.** In a review. A test of the controller then showed it: a task that reported the phase `restoring` for 25 minutes kept its claim. No fault is known that leaves a task there.

**Cause.** The rule for [stalled tasks](stalled-task-is-never-replaced.md) looked only at running ones. A restoring task reported nothing that tells a slow restore from one that stands still.

**Fix.** A restoring task reports how many slices of its changelog it has replayed or fetched. The controller replaces it once that count and its instance have stood still for a minute
(`controller/src/stalls.rs`). How long the whole restore takes does not matter. The rest of the rule is the same: time in which some shard has no leader does not count,
and each successor is given four times as long.

A task that shows as failed is still left to its own retries, even while it restores, because a new claim would clear the failure and set a halted rollout going again.

**Tests.** The two about restoring in `controller/tests/controller/hangs.rs`, and `a_successor_reports_its_progress_while_it_restores` in `sim/tests/simulator/state.rs`.

**Cost.** A task's report has one more field, so the format changed. A task that cannot fence, or whose changelog no replica can serve, is replaced in vain, in the end about once an hour.
