# A swapped schema got every row twice

**Found by** the independent test of clients and connectors on 2027-01-10. Its case is `swapped-schema-gets-every-row-twice`.

**How it showed.** A table was copied into another schema, and the schemas' names were swapped. It then had 201 rows for 101 orders, and its sink was running.

**Cause.** The check for another table of the same name looked only in the target's present schema. The cursors had left with the old one.

**Fix.** While the target has no cursors, that check covers all schemas that the user may read. A sink whose changelog shows that it has copied records also stops if the table has pages and the database has no trace of the stream, as after a restore of only the target.

If both the sink and its two tables were gone, a new sink still copied the stream from its start (KI-122). From format 23 on, the command that removes an appending sink records the table's name in its stream, and a new sink for such a name makes the same check.
Refusing every table with rows and without offsets would have refused tables that several streams fill.

**What remains.** Nothing is recorded of a sink that was removed before format 23, and a table that is restored under another name is not known.

**Test.** `test_a_sink_that_is_created_anew_is_refused_a_table_that_has_kept_its_rows_and_lost_all_its_offsets`, `test_it_stops_if_its_schema_is_swapped_for_one_with_a_copy_of_the_table` and `test_it_stops_if_the_table_has_kept_its_rows_and_lost_all_its_offsets`.
