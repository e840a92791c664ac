# Tombstones missed their rows

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `tombstones-miss-their-rows`. A row stayed after its tombstone
if its key was a `timestamptz(0)`, a `numeric(10,2)` or a `bytea`.

**Cause.** An insert rounds its key, and the deletion did not. For `bytea`, a JSON string kept its quotes as a key, and lost them as a field.

**Fix.** The deletion casts its key to the column's type with its precision, and a key gives the cell that such a field would.

**Test.** `test_a_tombstones_key_is_rounded_as_its_rows_was` and `test_a_tombstone_names_bytes_as_its_rows_field_did`.
