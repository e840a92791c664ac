# An outage makes a transaction's punctual rows late

Open. **Found by** a review of the known issues. The case is [`outage-makes-a-transactions-punctual-rows-late`](../../tests/cases/outage-makes-a-transactions-punctual-rows-late).

**How it showed.** All nodes were down for 25 s while a transaction was open. Another producer of the partition got through first, and all 50 committed rows were rejected as late.

**Cause.** A transaction's timeout stops in an outage, but the other producer's record moved the watermark over it.

**A fix that was undone.** A shard noted which tags had an open transaction when it lost over two seconds. Until those transactions ended, the marks of such a tag gave a steady time that left the outage out, and jobs move no watermark beyond that.
The case held, but those marks told every other reader a false time, which [got covered refunds rejected](outage-with-an-open-transaction-gets-covered-refunds-rejected.md).

**What was rejected.** To abort the transaction breaks the promise that an outage aborts nothing. To refuse the other producers would stop them for a whole timeout if the transaction's producer had died.

**The lead.** A mark needs a field of its own that caps watermarks, beside true clocks. That changes every index entry, and has not been built. Heartbeats, idle timeouts and moves would have to heed it too.
