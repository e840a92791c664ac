# A swapped schema got every row twice

**Found by** the independent test of clients and connectors on 2027-01-10. Its case is `swapped-schema-gets-every-row-twice`.

**How it showed.** A table was copied into another schema, and the schemas' names were swapped. It then had 201 rows for 101 orders, and its sink was running.

**Cause.** The check for another table of the same name looked only in the target's present schema. The cursors had left with the old one.

**Fix.** While the target has no cursors, that check covers all schemas that the user may read. A sink whose changelog shows that it has copied records also stops if the table has pages and the database has no trace of the stream, as after a restore of only the target.

**What remains.** If both the sink and its two tables are gone, nothing records where the table's rows came from, and a new sink copies the stream from its start.

**Test.** `test_it_stops_if_its_schema_is_swapped_for_one_with_a_copy_of_the_table` and `test_it_stops_if_the_table_has_kept_its_rows_and_lost_all_its_offsets`.
