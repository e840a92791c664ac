# An impression that is sent again gets a covered refund rejected

**Found by** a test of billing with two partitioners, at release 0.6.0. Its case is `resent-impression-gets-a-covered-refund-rejected`.

**How it showed.** Impressions were forwarded, and six seconds later were sent again to their own partitions. In a backlog or a replay, 153 of 200 refunds were rejected as not covered.

**Cause.** A task reads its own partitions apart from what is forwarded. In a backlog it took the later copy first, and dated the charge by that.

**Fix.** An impression that has not been charged takes the earliest second of all its copies, and a charge that of all the clicks that waited for it.
A charge can still be made before an earlier copy arrives. So from format 23 on, the join keeps both seconds of each charge until all earlier records have arrived (`billing/src/charge_dates.rs`).
If one of those dates it back, the join tells the ledger, which hears of that before it learns that the join has passed the copy's position.

| option | verdict |
| --- | --- |
| Read forwarded events in the log's order | Every charge would wait for the slowest task. |
| A version 4 of the job, with further variants | Running jobs would keep the fault until they were upgraded, and programs that build on billing would need new version numbers. |
| **An annex, and a dated charge with empty ids as the message** | Chosen. The job's types stay as they are. |

**Tests.** `a_charge_that_later_copies_have_made_is_dated_back_by_the_forwarded_ones`, and `events_that_are_sent_again_to_any_partition_change_no_verdict`, which failed at its second seed.
The first fix has `an_impression_that_is_sent_again_does_not_date_the_charge_of_its_forwarded_copy`.

**Cost.** In a job with adjustments, each charge writes one more small entry, and removes it some seconds later. Other jobs pay nothing.

**Limit.** If over 4,096 clicks of one id wait for its impression, only that many are compared.
