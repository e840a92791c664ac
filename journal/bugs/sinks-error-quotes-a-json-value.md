# A sink's error could quote part of a JSON value

**Found by** the independent test of clients and connectors on 2027-01-09. A `jsonb` column refused a string that had the words ", column " in it, and `sink show` gave what followed them.

**Cause.** The sink takes the column's name from the context of Postgres's error, which here begins by quoting the value.

**Fix.** The name is shown only if the table has such a column.

**Test.** `test_an_error_takes_no_part_of_a_value_for_a_columns_name`.
