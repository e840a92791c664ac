# An old impression that is sent again gets a covered refund rejected

**Found by** a test of billing's refunds in a backlog. Release 0.6.0 has it too. The case is `resent-old-impression-gets-a-covered-refund-rejected`.

**How it showed.** Impressions were older than `attribution + grace`. While the worker was down, their clicks came to other partitions and were refunded, and six seconds later the impressions were sent again. 153 of 200 refunds were rejected.

**Cause.** [The earlier fix](resent-impression-gets-a-covered-refund-rejected.md) kept the first copy's second only while that copy was young. A copy of an old or archived impression was held with its own second, and hid the first from the forwarded click.

**Fix.** A new copy takes the earliest second of all copies with its `ts`, in the index or the archive (`Join::first_second`).

**Tests.** The case, and `nor_does_it_if_the_first_copy_is_old_or_archived`.

**Cost.** In a job with adjustments, an impression that is as old as archived ones reads a page of their archive.

**Limit.** A repeat with another `ts` is another impression by rule 1, and keeps its own second.
