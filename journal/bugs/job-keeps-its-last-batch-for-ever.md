# A job keeps a quiet input's last batch for ever

**Found by** the independent test of the life cycle of jobs on 2027-01-08, by a model that had not written the code. Its case is `job-keeps-its-last-batch-for-ever`.

**How it showed.** With a lag of 0, an input's last batch did not expire, replaced nothing in compaction, and could not be deleted.

**Cause.** A task's hold stayed just before the last slice that it has read. That was on purpose: a resumed read must deliver that slice first, which shows that the shard has not lost what the task has processed (`crates/dataflow/src/task/truncation_check.rs`).

**Fix.** The hold passes a partition's slice once that is wholly processed and committed. A stored position does not say so, but a successor is given that slice again, and so learns it.
A read that finds the slice gone goes on from each partition's own position. It used to start at the oldest slices, which would now have meant reading all other partitions again.
Each partition must still deliver its last slice first, unless that has expired. The same check now covers positions from a rescale or from merged feeds, for which it had been off.

**Cost.** A task whose last slice has expired asks its partitions' homes a few questions as it starts. If data directories are copied back, it notices that by that partition's offsets and its end alone.

**Tests.** `a_job_lets_go_of_a_last_batch_that_it_has_read_and_resumes_without_it` and `partitions_that_go_on_from_separate_positions_must_each_deliver_their_last_slice_first`.

**A regression.** An independent test of this fix found that a second trim in one instance's life stopped the task as diverged. The read began again at the positions of the first, and the check expected the present ones.
Each attempt now takes its starts from the task. The test is the case `rescaled-job-stops-when-read-input-is-deleted`.
