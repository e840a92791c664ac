# The last row by `PROCTIME()` was an earlier one

**Fixed within a partition, and open across partitions.**

**How it showed.** A deduplication kept each key's last row by `ORDER BY arrival DESC`. A row that was logged while the clocks were an hour ahead stayed the last for that hour, although the clocks were put right and `tagline clock accept` was run.

**Cause.** The rows were compared by their logged times, and those go back at such an acceptance.

**Options.**

| option | verdict |
| --- | --- |
| Order by position in the log | It is right within a shard. But stamps that are ahead of the clocks only count records, so for that hour the busiest shard's rows would beat all others, where logged times are right. A reader can also push one shard's stamps ahead. |
| Replace a row if either its position or its time is less | That is no order, so the result would depend on which row reaches the task first. |
| **A row replaces any of its own partition** | Chosen. It is never worse than before, and is the rule that upserts have. |

**Fix.** `sql/src/plan/ties.rs` adds the partition to the rows when the job is built. A row without it is compared as before, and release 0.5.0 ignores it, so running jobs gain the fix and need no new plan.

**What remains.** A key whose rows are in several partitions, a top-N of more than one row, rows that come from a join, and a stream that the query reads twice. A full cure needs each slice to say how often its shard's clock was set back, which no format has.

**Tests.** `the_last_row_by_proctime_is_a_partitions_last_although_the_clocks_were_set_back` failed before. The test beside it is expected to fail.
