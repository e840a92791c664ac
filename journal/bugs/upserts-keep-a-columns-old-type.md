# Upserts kept a column's old type

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `upserts-keep-a-columns-old-type`. After `ALTER COLUMN ...
TYPE` from `real` to `numeric`, 1234561.89 was stored as 1234560.

**Cause.** A prepared statement keeps its parameters' types. The sink kept its statements until a column's name or coarse kind changed.

**Fix.** Statements are prepared in each transaction, under the table's lock. That costs a round trip for each shape of row in a transaction.

**Test.** `test_an_upsert_goes_by_a_columns_new_type`.
