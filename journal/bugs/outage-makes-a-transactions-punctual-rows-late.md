# An outage makes a transaction's punctual rows late

**Found by** a review of the known issues. The case is [`outage-makes-a-transactions-punctual-rows-late`](../../tests/cases/outage-makes-a-transactions-punctual-rows-late).

**How it showed.** All nodes were down for 25 s while a transaction was open. Another producer of the partition got through first, and all 50 committed rows were rejected as late.

**Cause.** A transaction's timeout stops in an outage, but the other producer's record moved the watermark over it.

**Fix.** From format 23 on, a shard notes which tags had an open transaction when it lost over two seconds (`log/src/shard/transactions/outages.rs`). Until those transactions end, the marks of such a tag give a steady time that leaves the outage out.
Jobs already move no watermark beyond that, so a replay decides alike, and no record waits.

**What was rejected.** To abort the transaction breaks the promise that an outage aborts nothing. To refuse the other producers would stop them for a whole timeout if the transaction's producer had died.

**Tests.** The case, and `the_marks_of_a_transactions_tag_leave_an_outage_out_until_it_is_published`.

**Cost.** Until such a transaction ends, windows close later by the outage, or by seven seconds if that is more. Jobs read that partition's records one at a time meanwhile.

**What is left.** A heartbeat still counts in full after an outage of under a minute, and an idle timeout does not wait for transactions. Nothing is noted if only the coordinator's shard was down, or once the partition has moved.
