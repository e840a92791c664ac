# A table in another schema was filled twice

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `table-in-another-schema-is-filled-twice`. After `ALTER TABLE
... SET SCHEMA`, the sink copied every retained record again.

**Cause.** It looked for its offsets only in the table's present schema.

**Fix.** On connecting, it looks in every `tagline_sink_progress` that it may read, and moves its rows in one statement. Without the right to do so it stops and
prints that statement. The advice for a table that a copy has replaced now carries the list of rejects over too.

At first, a `tagline_sink_progress` that the user could not read was passed over, so the table was still filled twice. Refusing every such sink would shut out
the tenants of a shared database. So the sink asks `pg_depend`, which everyone may read, whether the table has ever changed its schema. If so, and it has no offsets,
the sink stops and prints a statement that fetches any and notes the search. A table that was moved and then loaded from a dump, with no sink in between, counts as new.

**Test.** `test_a_moved_table_is_not_filled_again_by_a_user_who_may_not_read_its_offsets`,
`test_its_offsets_follow_the_table_to_another_schema` and `test_a_copy_that_replaces_the_table_gets_its_list_of_rejects_too`.
