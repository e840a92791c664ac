# A window's distinct values were one stored value, and each hopping window had a copy

**Found by** the independent test of size and load on 2027-01-08, as `distinct-count-logs-its-whole-set-at-each-commit` and `distinct-count-of-hopping-windows-kills-each-worker`.

**How it showed.** An hourly `COUNT(DISTINCT visitor)` with 300,000 visitors logged 1 MiB for each further record. With a window of an hour every minute, those visitors killed three workers at 1 GiB.

**Cause.** The set was part of the aggregate, which is logged whole when it changes. A closed pane was merged into all 60 of its windows in one step, and each got its own copy.

**Fix.** A pane whose sets pass 4 KiB is shuffled at once (`dataflow/src/operators/distinct`). The receiver keeps each value once, in an [annex](../annexes.md), with the windows that have counted it.
A window then holds only a count or a sum. Sessions can merge, so a large one keeps its values as entries, and counts them in small steps when it closes.
The sets that the last release stored are converted when their window next changes, in one step.

A plan with one more shuffle, by key and value, would have been simpler. But it would not have helped running jobs, whose plans are fixed.

**Cost.** A key with more than about a hundred distinct values in a pane now shuffles its repeated values too.

**Tests.** The three `distinct_values_of_` tests in `sql/tests/sql/hot_keys.rs`.
