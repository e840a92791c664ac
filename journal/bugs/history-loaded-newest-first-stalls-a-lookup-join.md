# A history that was loaded newest first stalled a lookup join

**Found by** reading, and shown by the independent test of size and load on 2027-01-08, as `history-loaded-newest-first-stalls-a-lookup-join`.

**How it showed.** After a minute of CPU, about half of one key's 60,000 versions had been read.

**Cause.** A key's versions were a sorted queue, in which each new one moved all that ranked after it.

**Fix.** A version that would move more than eight others goes into a sorted list in an [annex](../annexes.md), and lookups search both (`dataflow/src/operators/versions.rs`).
To grow the queue at its front would have been simpler, but a shuffled history would have stayed quadratic.

**Test.** `a_lookup_in_a_history_that_comes_newest_first_or_in_no_order`, in `sql/tests/sql/hot_keys.rs`.
