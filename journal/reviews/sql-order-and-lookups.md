# A model's review of SQL's faster operators, lookup joins and idle timeouts

The work on speed gave no wrong answer. The older code gave six, and five are mended. Four of them had one cause: an operator took the order in which rows reached it for the order in which they were logged.
[The first review](sql.md) missed that, because its queries used neither `PROCTIME()` nor primary keys.

## Found

The first five rows come from one input: 12 versions of each key, numbered from 0, written 0.7 s apart by `tagline stream write` with no record key, and so spread over four partitions. The queries started afterwards.

| found | cause | mend |
| --- | --- | --- |
| The last row by `PROCTIME()` was version 1. | The planner dropped the order, so the last to arrive won. | The times are compared, as they now are in a window's top-N. |
| `SELECT *` of a table with a primary key ended on version 10. A lookup in it goes by the log's order. | The last to arrive won. | The last to be logged wins. |
| Plain rows that were upserted into a table ended on version 8. | The same. | The same. |
| The first row by `PROCTIME()` was version 5. | The first to arrive wins. | [Left open](#left-open). |
| With an idle timeout, a bare `SELECT` counted 4 rows, and a job counted 12. | The client let pauses among old records count as idleness. | Its timeouts start once it has caught up. |
| A row that was deleted and written again in one batch was never found by a join as of event time, in SQL or in Rust. | A tombstone holds from when it was logged, which is later than the time in the new row. | A tombstone spares a row that is logged after it. A deletion with a real time does not. |
| Reading a table with a primary key, or upserting plain rows into one, gave no warning of state without a bound. | Only operators were considered. | It warns. |

Each mend has a test. The model in the Rust API's random test of joins had required the lost row, so its expected answers changed with the rule.
The first draft for primary keys compared only the logged times. Those can be set back, after which it would have ignored every update. So within one partition, the later record always wins.
The second took equal partition numbers of a union's two streams for one partition. That is mended too.

## Left open

The first row by `PROCTIME()` comes out at once and is never retracted, so that it can go into a table without a key. To be exact as well, each row would have to wait until every partition had been read
as far in the log, which takes a lookup join 1 to 3 s when a partition is quiet. That was not built. Flink also takes whichever row it reads first, but its `PROCTIME()` cannot contradict that choice.

## Checked

- **By reading:** the quick reader of JSON and of stored columns, packed rows, upserts without a second shuffle, output that waits for the end of a turn, the join as of a time, and the idle timeout.
- **25 jobs against DuckDB,** none of them Nexmark's, over 12,000 skewed rows and 12,000 upserts and deletions in three partitions. Fields were null, missing, quoted, reordered and in another case.
  Keys had every type. There were groups of groups, top-N with filters and retractions, outer joins and all three windows. Two workers and a log node were killed, and most jobs were rescaled twice. All final rows were equal.
- **Six lookup joins against a model,** each as a live job under the same faults, as a job over the backlog, and as a bare `SELECT`. They had null and composite keys, deletions, versions out of order, two lookups in a row,
  and a window behind one. All rows were equal, and the jobs' rejects numbered the 94 bad records, plus 311 late rows where there was a window.
- **74 statements that a user of Flink might type.** Whatever was unsupported was refused at its place. The parser's refusals of `METADATA`, `ROW<...>`, `COMMENT` and `CREATE TABLE ... AS` name only the sign that it expected,
  and not what would work. [The guide](../../docs/sql.md#coming-from-flink) now lists the differences.

## Not checked

Flink itself was not run, so what is said of it is from memory. Idle timeouts were only read, and not run, under faults, moved partitions and wrong clocks. Nothing was run with state larger than memory, rows near the limits of size,
tables that had been compacted, or lookups over HTTP. The Rust API's top-N and deduplication, and the shell, were not tried. Of upserts, only the final rows were judged.
