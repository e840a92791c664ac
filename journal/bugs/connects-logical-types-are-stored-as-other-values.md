# Connect's logical types were stored as other values

It was found by the independent test of everyday use on 2027-01-08, as the case `connects-logical-types-are-stored-as-other-values`. The decimal -26588.24
became 1234.00, in a sink and in SQL, and the time 00:02:00 became 12:00:00.

**Cause.** Both took the envelope off and discarded its schema, which alone says that a string is base64 or that a number counts days.

**Fix.** Both call `decode_logical_types`. It goes by the column too, so one of numbers still gets a date's number, as its user may expect. A job's own serde
types still get the payload as it is.

**Test.** `test_connects_values_are_read_by_their_schema_here_and_in_sql`, and those in logical_types.rs.
