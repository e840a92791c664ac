# An impression that is sent again gets a covered refund rejected

**Found by** a test of billing with two partitioners, at release 0.6.0. Its case is `resent-impression-gets-a-covered-refund-rejected`.

**How it showed.** Impressions were forwarded, and six seconds later were sent again to their own partitions. In a backlog or a replay, 153 of 200 refunds were rejected as not covered.

**Cause.** A task reads its own partitions apart from what is forwarded. In a backlog it took the later copy first, and dated the charge by that.

**Fix.** An impression that has not been charged takes the earliest second of all its copies.

**Test.** `an_impression_that_is_sent_again_does_not_date_the_charge_of_its_forwarded_copy`.

**What is left.** The charge is still dated too late if it is made before the earlier copy arrives. That takes a click which was logged before its forwarded impression, or a second click in the id's own partition.
The ledger would need a message that dates a charge back, and the join would have to remember both seconds of each charge. Both change billing's types, so they need a new version of the job.
To read forwarded events in the log's order instead would make every charge wait for the slowest task.
