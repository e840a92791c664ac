# A spent sequence rejected good records

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `spent-sequence-rejects-good-records`. When a `serial` column
ran out of numbers, a sink with `--rejects` rejected every record, and showed as running.

**Cause.** Every error of class 22 was taken for a bad value.

**Fix.** A row that fails alone is examined. Postgres parses its values by themselves, and evaluates the defaults that it needs. If the defaults fail in the
same way, or a sequence has repeated a number in a unique index, the sink stops and tries again. So it should when the server runs out of transaction ids, which
has no test.

**Test.** `test_a_fault_of_the_table_rejects_no_record`.
