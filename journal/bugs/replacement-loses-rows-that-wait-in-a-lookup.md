# A replacement lost the rows that waited in a lookup

**Found by** the review of SQL and of replacing jobs.

**How it showed.** A replacement that showed one more column of a table lost 250 of 1,000 clicks while the job was still reading that table. With a delay of 15 s on the table, it lost all 1,000. Nothing was rejected.

**Cause.** Rows that the new job could not take were pushed on by the old one, however far it had read the table.

**Fix.** The old job's first stage stops in two steps (`dataflow/src/task/handover/table_wait.rs`). Each task stops taking events and reports its last one, and the controller publishes the latest of those. All tasks then read only their tables, until they are the wait beyond that. Before format 23 the command names the rows as a loss instead.

**Options that were not taken.** Letting each task read up to its own last event is not enough, since another task may have the table's partition. A cut that the controller picks in advance may already have been passed by a task that hears of it late.

**Tests.** `lookups` in `sql/tests/sql/mutated_replacements.rs`, and the case of this name.

**Cost.** Such a replacement takes as long as the table's backlog and its delay.
