# Two UNNESTs of one record took gigabytes

**Found by** the reviews of SQL and of limits, on real processes.

**How it showed.** A record of 21 kB took a worker to 1.5 GB. In `two-unnests-of-one-row-kill-each-worker`, one of 19 kB had three workers killed in turn.

**Cause.** The limit of 32 MiB was for one operator, and the next multiplied it within the same step. Windows that are not aggregated had no limit.

**Fix.** `UNNEST`s that follow each other are one step with one limit, which rejects the row whole. Windows divide that limit by their overlap. What cannot share it is refused (`plan/expansion.rs`).

**Turned down.** A budget that runs out in the middle of a record would give part of its rows, and a retraction might not undo the same part.

**What failed.** The first fix changed how many sinks of rejects a stored plan gets, which is part of its job's shape. A test of upgrades (`old-sql-jobs-do-not-fit-their-state-after-the-upgrade`) showed that such a job of 0.6.0 could then not start. The number is as it was again, and `layouts.rs` pins the shapes of 26 queries. Windows that need a new sink get it only in the fourth version of plans.

**Test.** `unnests_that_follow_each_other_share_one_limit_and_reject_a_row_whole` in `crates/sql/tests/sql/values.rs` and the test after it, and the case of this name.
