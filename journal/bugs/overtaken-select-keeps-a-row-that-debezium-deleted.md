# A SELECT kept a row that Debezium had deleted

**Found by** the tests of clients and connectors.

**How it showed.** A `SELECT` that compaction had overtaken never took back a deleted customer, and did not fail.

**Cause.** Compaction removes the deleting event and keeps the tombstone, which SQL passed over.

**Fix.** A tombstone deletes its key's row. It is still passed over if its key cannot be read, or is a bare value and the table has no `key.format`, since a connector may have other keys than the table.

**Test.** `a_tombstone_deletes_its_row_although_compaction_has_removed_the_event_before_it` in `crates/sql/tests/sql/debezium.rs`, and the case of this name.
