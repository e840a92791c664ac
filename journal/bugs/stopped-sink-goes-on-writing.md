# A stopped sink went on writing

**Found by** the independent test of the operator's tools on 2027-01-10. Its case is `stopped-sink-goes-on-writing`.

**How it showed.** Its worker was frozen during the stop, and woke while the control shard had no majority. The table got all 100 orders that were written after the stop had been confirmed.

**Cause.** A stop fenced the writers of every job but a sink. A fence alone would not have done, since a task wrote its marker only after it had committed rows.

**Fix.** A stop fences a sink's changelog, and then waits for a lease of one second. So does a removal. A task begins a transaction only within that time of sending a marker that the log took, and otherwise writes one first.

A marker before each transaction would need no clock. But a task keeps its markers for `--rewind`, which would be 30,000 of them by default, each with up to a thousand cursors.

**Test.** `a_task_that_has_not_heard_of_its_stop_copies_nothing_that_comes_after_its_lease`, and the case.

**Cost.** Stopping or removing a sink takes one or two seconds more. The first row after a second without any waits for one commit of the log.
