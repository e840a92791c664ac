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
an offset in any zone, and it would change the table's defaults. Postgres has no cast that converts an array of `time`, and `unnest` loses its dimensions. So the array's own text serves as a pattern for `format`, which puts the converted times back.

Two things were left on purpose. Rounding to a column's declared precision is what its owner asked for, and SQL's `DECIMAL` does the same. A trigger that returns NULL is how inheritance partitioning and soft deletion work,
so counting rows would reject good records. That is also why a row that survives its tombstone is tested against the policies' own conditions.

## Good records that were rejected

A missing partition rejected 200 of 200 records, with the sink `running, lag 0`. Any error of class 23 was the record's unless a default or a sequence explained it. The same held for a `CHECK`, a foreign key or `NOT NULL` on
a column left to its default, for a table without a policy for `INSERT`, and for a trigger's audit table with a new required column or a sequence that had fallen behind.

The sink now traces a constraint to its columns, and rejects only if the record gives one of them. A missing partition always stops it: a record's own time is as likely to be right as the partition is to be late,
and a stop loses nothing. We considered writing a known good row as a control. A fresh task has none, and a second copy of one breaks a unique index before it reaches the fault.

**Triggers and rules.** At first a constraint of another table was taken to be about the record unless its column had a default, and so was any data error in a trigger's code. A trigger that divided by the size of an empty table
thus rejected every record. But nothing shows what a function does with a record. A control row would not either, since a bug in one branch of a trigger fails only some good records. So any error that arises inside a function now stops the sink,
unless it is a `RAISE`, by which the trigger's author says whose fault it is. That removed two guesses. Its price is that a bad record which breaks a trigger's table, as under partitioning by inheritance, stops the sink until the trigger catches the error.

Such an error has a context. `COPY` adds one of its own, in the server's language, so an appended row is tried once more by `INSERT`. `log_parameter_max_length_on_error` adds one too, and is turned off for the last try.
A rule leaves no context, so a constraint of another table counts only if it is a foreign key to the sink's table.

## Records that only jobs could read

The sink had its own reader, which knew no registry's framing, byte order mark or `2.5E5`. `tagline_batch::Unframed` and `whole_number` now serve jobs, SQL, billing and sinks.

**Tests.** In `tests/postgres/test_values.py`: `test_a_type_without_a_zone_gets_a_time_in_utc_however_its_offset_is_written` and the four after it. In `test_blame.py`:
`test_nor_does_a_missing_partition_or_policy_or_a_constraint_that_no_field_reaches`, `test_nor_does_a_trigger_or_a_rule_that_fails_by_itself` and `test_no_policy_swallows_a_tombstone_but_a_trigger_may`.
