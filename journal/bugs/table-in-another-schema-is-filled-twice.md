# A table in another schema was filled twice

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `table-in-another-schema-is-filled-twice`. After `ALTER TABLE
... SET SCHEMA`, the sink copied every retained record again.

**Cause.** It looked for its offsets only in the table's present schema.

**Fix.** On connecting, it looks in every `tagline_sink_progress` that it may read, and moves its rows in one statement. Without the right to do so it stops and
prints that statement. The advice for a table that a copy has replaced now carries the list of rejects over too.

At first, a `tagline_sink_progress` that the user could not read was passed over, so the table was still filled twice. Refusing every such sink would shut out
the tenants of a shared database. So the sink asks `pg_depend`, which everyone may read, whether the table has ever changed its schema. If so, and it has no offsets,
the sink stops and prints a statement that fetches any and notes the search.

A dump does not keep that trace, so a table that was moved and then reloaded, with no sink in between, still counted as new. A dump does keep comments, and everyone may read those. So a sink adds a hash of
its stream's and its table's names to the comment on `tagline_sink_progress`. A later sink stops in the same way if it finds its hash in a schema that no longer has a table of that name.

That failed if the table was also renamed before the dump, or if no sink could write the comment, which takes the owner of `tagline_sink_progress`.

**The cure was to stop inferring.** Both traces are gone. A sink now refuses a table that is not empty and has no offsets, if some `tagline_sink_progress` is closed to its user. That is just the case in which it cannot know.
A tenant with an empty table never notices, and one with a filled table runs one printed statement. Refusing every filled table without a flag was proposed too, but would break each setup in which two streams share a table.
Emptiness is judged by the table's size, because a sink that appends need not have the right to read it. So a table that was moved and then truncated is filled from the start.

**Test.** `test_a_moved_table_is_not_filled_again_by_a_user_who_may_not_read_its_offsets`, `test_nor_is_it_filled_again_if_it_was_loaded_from_a_dump_after_the_move`,
`test_nor_if_it_was_also_renamed_before_the_dump`, `test_a_tenant_may_say_by_itself_that_its_tables_rows_are_not_the_streams`,
`test_its_offsets_follow_the_table_to_another_schema` and `test_a_copy_that_replaces_the_table_gets_its_list_of_rejects_too`.
