# A model's review of SQL

The planner held: 3,400 random whole queries gave DuckDB's rows, and so did 25 more as jobs of 30 tasks. Reading the code and typing queries by hand found five wrong answers and a leak, which are mended, each with a test.

| found | cause | mend |
| --- | --- | --- |
| Deduplication with `PARTITION BY id, ts` rejected late rows, although the query has no window. | Any key that follows the row's time was taken for a window. | A top-N closes only if its input has windows. |
| In the mode `batch`, `SELECT COUNT(*)` of no rows gave no row. | A group starts with its first row. | The client feeds each such aggregate a row of nulls. |
| `COUNT(DISTINCT *)` gave 1. | It counted the distinct values of `TRUE`. | It is refused. |
| `2024-01-01T10:00[Europe/Paris]` was read as UTC. | The zone was ignored. | It is rejected unless it has an offset. |
| `JSON_VALUE(x, '$."a b"')` looked for a name with the quotes in it. | Paths have no quoting. | It is refused. |
| `9999-12-31`, the usual "never", was rejected. | `jiff::Timestamp` ends a day earlier. | Times are computed from civil dates. |
| In a file whose lines end in a carriage return alone, a `--` comment hid the rest. | `sqlparser` ends a comment only at a line feed. | Line ends outside quotes become line feeds first. |
| A bare `SELECT` kept all that it had read and shuffled: 198 to 332 MiB after 113 MiB of input. | It runs on `Rehearsal`, which trims only changelogs. | It frees what its tasks have been given, and stays at 48 to 60 MiB. |

[The generator](../../tests/sql/test_queries.py) chains steps that all have the same four columns: filters, unions, all four joins, bounds on time, groups, the three windows and top-N, with nulls and rows out of order.
Its first version stepped round the empty `COUNT(*)`, because the documents allowed that. It no longer does. It makes no late rows, tables with a primary key or lookup joins.

These were seen and left:

- A `SUM` that outgrows `DOUBLE` panics, as the documents say. An `AVG` of integers is rejected if their sum outgrows `BIGINT`.
- Times such as `2024-01-01 10:00:00 UTC`, or with a space before the offset, are rejected, with the field and the value.
