# A table lacked records that another filling had rejected

It was found by an independent test of clients and connectors on 2027-01-09, by a model that had not written the code. The cases are `refill-leaves-out-recent-rejects` and `refilled-table-lacks-an-earlier-sinks-rejects`.
In the first, a table was widened, emptied and filled again, and lacked the records rejected in the last five minutes. In the second, a table lost rows in a failover,
and never got back those that an earlier sink had rejected for another table.

**Cause.** A sink leaves a rejected record out without trying it, so that it is never in both places. It took too many rejects for its own: all that its changelog named,
and all in the stream of rejects that were later than the filling's start. That start was zero for a new sink, and was saved only after the claim.

**Fix.** A filling is named by the stamp of its first task's fence, which the claim saves in the same statement. A marker counts if it is later than that. A reject in the stream
counts only if its header names the filling, since a sink for another table may have had the stream in between. Every other record is tried.
Trying them all would be simpler. But a record that fits at its second try, as when its foreign key has arrived, would then be in both places after any crash.

Two neighbours were found by reading, and both need a crash just after a commit. The database's list of records left out outlived the filling, and a reject that was not written
again was in no marker. Either was then taken for a reject that a restore had lost, and repeated. The list is now cleared, if the user may delete from it, and such rejects are named again.

**A second tester's finds.** In `refill-by-a-new-sink-repeats-rejects`, a sink that was created again had an empty changelog, and so did not look for old rejects. It now reads their stream once
(`test_a_new_sink_that_fills_the_table_anew_repeats_no_reject`).

**Rejects from before format 21** have no header. One was tried again after a loss of more than `--rewind`, and could become a row too, as the case `old-releases-reject-ends-up-in-the-table` showed.
Leaving all of them out would bring back the lost rows above, and we thought that nothing tells them from rejects for another table. But the catalog does: a sink has one table, and if its stream of rejects has the space
just before its own, then no other job has been there to write it. Such a reject now counts for a filling that also began before format 21.

Saving the database's list of rejects in the changelog at the first start was proposed instead. That fails if Postgres fails over before then, and the list would have to be kept for ever.

**What remains.** If the sink was removed and created again with the same stream of rejects, its rejects from before format 21 are still tried again after such a loss. No record says which table they were for.
Take two histories under 0.4.0. In one, this table's sink rejects a record, and the table is then widened. In the other, a sink for a narrower table rejects it, is removed, and this table's sink stores it. After the loss, both have the same stream of
rejects, the same table, and a changelog that is trimmed past the record, and the catalog keeps no time for a job's start. The record must stay out in the first and come back in the second, so no rule is right in both. Trying it again errs towards a row too many among the rejects, and not towards a lost row.
If a release before format 21 refilled the table, and a record that it had rejected then fitted, such a loss now leaves that record among the rejects only.

**Tests.** `test_a_recent_reject_is_tried_again_when_the_table_is_filled_anew` and `test_another_tables_reject_keeps_no_record_out`.
