# Behind PgBouncer, upserts kept a column's old type

**Found by** a review of the sink on 2027-01-09, and by the independent test of clients and connectors.

**How it showed.** Behind PgBouncer 1.24, after a column had gone from `int` to `bigint`, ten good records of ten were rejected as out of range.

**Cause.** With `max_prepared_statements`, PgBouncer keeps a statement that its client has closed, and uses it for the next of the same text. That statement has its parameters' old types.

**Fix.** A statement's text ends in a comment with the types of its values.

A second thing outlived a transaction. For an enum or a domain, the Postgres client looked the type up by named statements, which it kept. Behind PgBouncer 1.18, sinks then failed now and again
with "prepared statement already exists", and lost nothing. Rows with such values are now written by unnamed statements, for which no type is looked up.

**Tests.** `test_a_statement_has_another_text_once_a_column_has_another_type` and `test_the_databases_own_types_leave_no_statement_in_the_session`.

**Cost.** Postgres plans each upsert by itself if it has a value of one of the database's own types. That was not timed. `COPY` is not affected.
