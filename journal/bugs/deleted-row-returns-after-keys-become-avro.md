# A replacement changed the bytes of a table's keys

**Found by** the reviews of formats and of sinks, the second in `sink-keeps-old-totals-after-a-key-changes-its-format`.

**How it showed.** Keys went from JSON to Avro, and a deleted row came back once its tombstone was compacted. Keys went from bare values to JSON, and 36 to 40 of 100 shops kept an old sum in Postgres.

**Cause.** Nothing compared the keys of outputs. A key with other bytes neither replaces nor deletes its old row, and may go to another partition.

**Fix.** A replacement is refused if the columns, order, types or format of an output's key change (`check_keys` in `dataflow/src/evolution/replacement.rs`). A replacement or an upgrade is also refused if a compacted output's keys would get another schema id (`stream/src/cli/output_schemas.rs`).

**Tests.** The keyed tests in `sql/tests/sql/mutated_replacements.rs`, and both cases.
