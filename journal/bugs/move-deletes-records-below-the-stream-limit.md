# A move deleted records of a stream that was below its limit

**Found by** a test of the fix for `size-limit-ignores-a-moved-partition`, on 2027-01-09. Its case is `move-deletes-records-below-the-stream-limit`. No release had it.

**How it showed.** Moving the partitions of a stream of 36 MiB, limited to 40, deleted a tenth of its records.

**Cause.** The new home counted a partition at once, while the old home's last report still did.

**Fix.** A report has a checksum of the stream's homes, and only reports that agree are added up. Earlier homes count only from format 21 on, which has that checksum.

**Test.** `a_moved_partition_does_not_count_in_the_last_report_of_its_earlier_home_too`.
