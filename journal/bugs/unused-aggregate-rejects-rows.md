# An aggregate that nothing reads rejected rows

**Found by** the independent test of SQL on 2027-01-08, by reading.

**How it showed.** `SELECT c FROM (SELECT SUM(1 / n) s, COUNT(*) c FROM t)` counted one of three rows, although only the columns that a query uses are to be checked.

**Cause.** Pruning kept the arguments of all aggregates.

**Fix.** The argument of an unread aggregate becomes null, like any other unread column. A stored plan stays as it is, and its statement still resumes it.

**Test.** `an_aggregate_that_nothing_reads_rejects_no_row`, and the last plan in `first-version-plans.txt`.
