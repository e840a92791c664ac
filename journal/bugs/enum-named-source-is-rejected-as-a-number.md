# An enum in a column called `source` was rejected

Fixed. It was found by the tester of data formats and connectors, and the case is [`enum-named-source-is-rejected-as-a-number`](../../tests/cases/enum-named-source-is-rejected-as-a-number).

**How it showed.** In an `INT` column of any other name it was read.

**The cause.** SQL asked for Debezium's three telling fields a second time, as text, and the last one counted.

**The fix.** It leaves out those that are columns already.

**The test** is `an_enum_is_its_number_in_a_column_that_is_named_like_a_field_of_debeziums` in `crates/sql/tests/sql/binary.rs`.
