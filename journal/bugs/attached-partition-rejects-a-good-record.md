# An attached partition rejected a good record

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `attached-partition-rejects-a-good-record`. A record that came
during `ATTACH PARTITION` was rejected, although it fitted before and after.

**Cause.** Postgres routes a row by the partitions that it saw when the statement began, and the sink rejected a lone row at its first error.

**Fix.** A lone row is tried twice.

**Test.** `test_a_record_that_comes_while_its_partition_is_attached_is_not_rejected`.
