# An outage made a transaction's punctual rows late

**Found by** a review of the known issues, and listed as KI-109. The case is [`outage-makes-a-transactions-punctual-rows-late`](../../tests/cases/outage-makes-a-transactions-punctual-rows-late).

**How it showed.** All nodes were down for 25 s while a transaction was open. Another producer of the partition got through first, and all 50 committed rows were rejected as late.

**Cause.** A transaction's timeout stops in an outage, but the other producer's record moved the watermark over it.

**Fix.** From format 23 on, a shard counts for how long each transaction has been kept waiting (`log/src/shard/transactions/delays.rs`). That is the shard's own outages of a second or more, and any time beyond the
transaction's timeout, which means that its coordinator's shard is down. The count moves with the partition.
Until the transaction ends, each slice of the partition, and each tick of a job that reads it, has that count as its *hold*. No record, heartbeat or idle timeout takes a watermark beyond the logged time less the hold.
The first tick without one lets the watermark catch up, since an abort leaves no record.

The hold shares the two words that a mark has for its leads (`log/src/clock_lead.rs`), so no index, message or backup changes its layout. Only watermarks read it, and every other reader sees true clocks.

A test of this fix found that it missed an outage of over a day, after which the logged time leaps only at `clock accept` ([the case](../../tests/cases/long-outage-makes-a-transactions-rows-late-after-clock-accept)). That leap now counts too, as does one at a move.

**A fix that was undone.** The first one gave such marks a steady time that left the outage out. That told every other reader a false time, which [got covered refunds rejected](outage-with-an-open-transaction-gets-covered-refunds-rejected.md).

**What was rejected.** To abort the transaction breaks the promise that an outage aborts nothing. To refuse the other producers would stop them for a whole timeout if the transaction's producer had died.
To hold watermarks for every open transaction would delay windows by each producer that dies.

**Tests.** The case, `stream/tests/jobs/held_watermarks.rs`, and the three tests of holds in `log/src/shard/transactions/tests/interruptions.rs`.

**Cost.** After an outage, windows close later by its length until the interrupted transactions have ended, which takes a timeout if a producer has died. While a coordinator's shard is down, windows of the partitions that its
overdue transactions have written stay open. Tasks take records that have a hold one by one. Each replica looks through its open transactions once a second.

**What is left.** While only the coordinator's shard is down, the partition's shard cannot tell that from a slow producer until the timeout has passed. So the lateness must cover the timeout, and not just the transaction's usual length.

**A job behind another is not covered,** as a test of the fix found: with a filter in front, all 50 rows were still late ([the case](../../tests/cases/outage-makes-a-transactions-rows-late-behind-another-job)). The first job passes on the other producer's record, and its output has no hold.
A job that announces its watermark should be safe, since that is held. One that writes before a shuffle, or announces its age, is not. These were weighed, and none was built.

| option | verdict |
| --- | --- |
| The reader's ticks get the holds of the first job's inputs. | The plain record can come before the first such tick, and the hold ends before the first job has passed the transaction's rows on. |
| The first job marks such batches as announced, so that they move no watermark. | Nothing would close the windows after an abort, and a relaying reader would begin to announce. |
| **A marker names the longest hold of the input that it stems from, and the shard gives that to its slices.** | This should be built. It needs a field in `Append`, a way for the reader to learn that the hold is over, and a job that announces its age must hold that back too. |
