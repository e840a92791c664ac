# Debezium's deletion failed on a column that is no key

**Found by** the tests of clients and connectors.

**How it showed.** Two deleted customers of three stayed counted, because their old rows had a postcode that was no number.

**Cause.** The whole old row was read, although only its key is needed.

**Fix.** Only the key's columns are read, there and in a deletion's key.

**Test.** `a_deletion_needs_only_the_key_of_its_old_row` in `crates/sql/tests/sql/debezium.rs`, and the case of this name.
