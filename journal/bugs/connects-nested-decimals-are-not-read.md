# Connect's decimals within a ROW were rejected or misread

Fixed. It was found by the tester of data formats and connectors, and the case is [`connects-nested-decimals-are-not-read`](../../tests/cases/connects-nested-decimals-are-not-read).

**How it showed.** One whose base64 is `1234` was read as 1234.00, for -26588.24.

**The cause.** The envelope's decoder descended only into arrays, and Avro's forgot the column's type inside a record.

**The fix.** Both now follow one tree of readings, which is made from the column's whole type (`batch/src/reading.rs`).

**The test** is `a_generated_row_gives_the_same_columns_in_every_encoding` in `crates/sql/tests/sql/binary.rs`.
