# A job keeps a quiet input's last batch for ever

**Found by** the independent test of the life cycle of jobs on 2027-01-08, by a model that had not written the code. Its case is `job-keeps-its-last-batch-for-ever`.

**How it showed.** With a lag of 0, an input's last batch did not expire, replaced nothing in compaction, and could not be deleted.

**Cause.** A task's hold stays just before the last slice that it has read. That is on purpose: a resumed read must deliver that slice first, which shows that the shard has not lost what the task has processed (`crates/dataflow/src/task/truncation_check.rs`).

**Not fixed.** Raising the hold was considered, but not built. A stored position does not say whether its slice was read to the end, so a successor could not tell when that is safe. Once the slice is trimmed, the check for a lost history would also need other evidence.

**Test.** The case is expected to fail.
