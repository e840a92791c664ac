# The console hid an unconfirmed lag, and repeated a compacted topic's page

**Found by** reviews, by reading: [one](../reviews/compaction-and-sinks.md) of compaction, and one of [lag](../lag-from-the-log.md).

**How it showed.** A job whose lag the log had not confirmed looked well. "Older" showed the same page again among sparse survivors.

**Cause.** The job's page ignored `tasks_unconfirmed`, and "Older" went back by 50 offsets whether or not they had records.

**Fix.** The lag is marked. On a compacted partition, the older page ends with the previous record, which a bisection finds.

**Test.** `the_older_page_ends_with_the_previous_record_however_far_back_that_is` in `crates/console/src/browse.rs`. The mark has no test.
