# All pairs of one event of an interval join made one commit, which killed its worker

**Found by** a review, and shown by the independent test of size and load on 2027-01-08, as `one-row-with-many-partners-kills-its-worker`.

**How it showed.** One row with 1,500,000 partners killed its worker at twice its budget, and no pair came.

**Cause.** `interval_join` made all the pairs of one event in one call.

**Fix.** An event with over 256 candidates is stored in an [annex](../annexes.md) with the numbers of those, and is paired with 16 at a time (`dataflow/src/api/unfinished.rs`).
Those steps come before any timer or further event, and meanwhile the join's watermark stands still and nothing in it expires. A chore would not have done, since no watermark waits for one.

**Cost.** What another branch makes of that event's record now comes before its pairs, where it came after them. If such an event is deferred behind others after a takeover, the task may start again and read all of its state first.

**Tests.** The expected failure in `stream/tests/jobs/large_commits.rs` now passes. `hot_keys.rs` has two sizes, and compares the rows across crashes and rescales.
