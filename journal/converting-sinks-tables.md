# Converting the tables of earlier sinks

**Decision.** From format 22 on, every sink reads records by one set of rules. A keyed table is converted at the first record whose key those rules read differently, by reading its stream again.

## The problem

Format 21 changed how times and bytes are read. Applied to an existing table, that [overwrote another hour's row](bugs/upgraded-sink-overwrites-another-hours-row.md), so old tables kept the old rules, and went on getting
wrong values on purpose. Format 22 [keeps offsets](bugs/sink-trusts-postgres-to-complain.md) for `timestamp` keys, which would have added a second such class of tables.

## Options

These were weighed on paper, and only the last was built.

| Option | Why not, or why |
| --- | --- |
| Shift the whole column by one `UPDATE` | A row does not show whether its time was a number, had an offset or came from another writer. A dropped offset is gone altogether. This would be a guess, so it is left to the operator. |
| Empty the table and fill it again | It loses columns that no record fills, other writers' rows, and all that retention has deleted. |
| Convert every old table in `upgrade finish` | Only workers need reach Postgres. And to learn that a table needs nothing, it would read the whole stream: a week of billing at 100,000 a second is 60 billion records. |
| Each task converts its own partitions | In Berlin's zone, the new key of 10:00 is the old key of 11:00, which may be in another partition. |
| Compare both readings of each key, and convert at the first that differs | A table whose keys agree, which is nearly every one, never stops, and pays a second parse in the worker. One task converts all partitions under the table's lock. |

The note of the rules is a row in Postgres, which is written with the conversion and read in every transaction. So a failover that loses the one loses the other, and no task can write by stale rules.

Rows are deleted and inserted in one statement, since a unique index would refuse an `UPDATE` that shifts consecutive hours. That would fire a ledger's triggers twice, or cascade, so such tables are left to the operator.
Moving rows is not enough: two records that shared an old key left one row, and a tombstone may have missed. So each key's last record is written again.

## Compacted streams

Compaction goes by partition and by a record's key, so the last survivor for a row need not be its last record. In a test, a row that a tombstone in another partition had deleted came back, and another went back to its first value.
We first suspected the survivors' stamps, but compaction keeps those. The table had every record, so it is the witness: a survivor is written again only if its row still shows it, by the old rules (`postgres/survivors.rs`).

Writing nothing again would be simpler, but would leave shifted times in the other columns, and lose one of two keys that shared a row. Such a row shows only one of them, so both are written unasked.
That leaves one case with no evidence in the stream or the table: a key that shared its row with another, and whose last record was also compacted away in another partition.

## What it does not do

A table whose keys do not change is not rewritten. Its new rows are right, and its old ones stay as they were. An appended row has no identity to find it by, and its sink need not have the right to update.
One could look an appended row up by all its columns, as for a compacted stream. But rows of the old and the present rules then lie side by side, and in Berlin the old reading of 11:00 is the right one of 10:00. Other writers' rows,
and those that an operator has corrected as the manual says, look the same again. A wrong match would move a right row, and the records that could tell are usually gone: the table keeps years, and the stream days.
A table whose stream is idle is converted only when a record comes.

**Tests.** `tests/postgres/test_conversion.py`, and with real releases the cases `sinks-keys-are-converted-once` and `upgraded-sink-overwrites-another-hours-row`.
