# The sink trusted Postgres to complain

A model that read public bug reports of other connectors found five faults, and showed each on release 0.5.0. We then looked for more of each kind.

## Writes that Postgres changed or dropped without an error

| What happened | What the sink does now |
| --- | --- |
| A `timestamp`, `date` or `time` column dropped a text's offset, so one instant became three values. | Postgres converts such text to UTC first, in one query for each column and batch. Plain UTC needs no query. |
| A field with a name of over 63 bytes matched no column, and NULL was stored. | Names are cut as Postgres cuts them. |
| Row-level security without a policy for `DELETE` swallowed tombstones. | It looks whether the row is still there. With no policy it stops, and if a policy excludes that row it rejects the tombstone. |
| `name` and `"char"` cut their text. | The record does not fit. |
| `varchar(n)` dropped spaces from a key, whose tombstone then named no row. | The sink drops them itself, from both. |
| `COPY` got round the table's rules for `INSERT`. | A table with rules gets `INSERT`. |

We first meant to convert times with `jiff`. That reads neither `23:30 America/New_York` nor `EST`, which Postgres reads and then ignores. Setting the session's zone to UTC would not help, since the type ignores
an offset in any zone, and it would change the table's defaults. An array of `time` still loses its offsets, because Postgres has no cast for it that keeps its dimensions.

Two things were left on purpose. Rounding to a column's declared precision is what its owner asked for, and SQL's `DECIMAL` does the same. A trigger that returns NULL is how inheritance partitioning and soft deletion work,
so counting rows would reject good records. That is also why a row that survives its tombstone is tested against the policies' own conditions.

## Good records that were rejected

A missing partition rejected 200 of 200 records, with the sink `running, lag 0`. Any error of class 23 was the record's unless a default or a sequence explained it. The same held for a `CHECK`, a foreign key or `NOT NULL` on
a column left to its default, for a table without a policy for `INSERT`, and for a trigger's audit table with a new required column or a sequence that had fallen behind.

The sink now traces a constraint to its columns, and rejects only if the record gives one of them. A missing partition always stops it: a record's own time is as likely to be right as the partition is to be late,
and a stop loses nothing. We considered writing a known good row as a control. A fresh task has none, and a second copy of one breaks a unique index before it reaches the fault.

**What remains.** Nothing shows what a trigger writes to another table. A constraint there on a column without a default is taken to be about the record, and so is a data error in a trigger's own code.

## Records that only jobs could read

The sink had its own reader, which knew no registry's framing, byte order mark or `2.5E5`. `tagline_batch::Unframed` and `whole_number` now serve jobs, SQL, billing and sinks.

**Tests.** In `tests/postgres/test_values.py`: `test_a_type_without_a_zone_gets_a_time_in_utc_however_its_offset_is_written` and the three after it. In `test_blame.py`:
`test_nor_does_a_missing_partition_or_policy_or_a_constraint_that_no_field_reaches` and `test_no_policy_swallows_a_tombstone_but_a_trigger_may`.
