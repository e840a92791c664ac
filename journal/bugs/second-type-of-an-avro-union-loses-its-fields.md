# The second record of an Avro union lost its fields

Fixed. It was found by the tester of data formats and connectors, and the case is [`second-type-of-an-avro-union-loses-its-fields`](../../tests/cases/second-type-of-an-avro-union-loses-its-fields).

**How it showed.** Its fields were in camel case and the columns in lower case. They became null, and the net sum was 500 for 300.

**The cause.** Case was matched once, against the union's first record.

**The fix.** Any other outermost value, which includes a map, has its names matched as they are read, by the same rule. Binding every branch beforehand would have cost memory for each branch and column.

**The test** is `every_record_of_a_union_and_every_map_fills_columns_in_another_case` in `crates/schema/src/tests/meaning.rs`.

**The cost, and what is left.** Such a record compares each name with each column.
