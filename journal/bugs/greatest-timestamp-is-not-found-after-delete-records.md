# The greatest timestamp was that of a deleted record

**Found by** the independent test of Kafka clients on 2027-01-08. Its case is `greatest-timestamp-is-not-found-after-delete-records`.

**How it showed.** ListOffsets gave -1 where a scan gives offset 99.

**Cause.** The maximum came from batch headers, which cover deleted records too.

**Fix.** The records are read if their batch is cut, or if its producer left the field unset.

**Test.** `the_greatest_timestamp_is_that_of_a_record_which_was_not_deleted`.
