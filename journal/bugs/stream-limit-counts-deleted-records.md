# A stream's size limit counted deleted records

**Found by** the independent test of the log on 2027-01-08. Its case is `stream-limit-counts-deleted-records`.

**How it showed.** After a DeleteRecords, retention removed 1,096 of 1,920 records from another partition of a stream that never reached its limit.

**Cause.** Retention kept a cached floor for each partition, and went on counting bytes that someone else had trimmed.

**Fix.** Under a limit on the whole stream, a floor that has fallen behind a trim is sought again.

**Test.** `records_that_were_deleted_on_request_do_not_count_towards_a_streams_limit`. It was not seen to fail without the fix; the case was.
