# After an outage of minutes, a workload's last windows and `no_impression` rows never came

**How it showed.** In the case `heartbeats-after-an-outage`, the nodes are off for five minutes with every clock right. A last heartbeat on each partition then
closed nothing, however long one waited. The bug came with the [cap on watermarks](clock-step-during-failover.md), and is not in 76aff74.

**Cause.** A heartbeat lost the length of the outage, even if it was ahead of the clocks and so could not have been read off them. What a record had lost was never
given back, since a task learns of the steady time only from further records.

**Fix.** A heartbeat that is over 20 s ahead of the clocks that have leapt counts in full, as it does at any other time. For all else, a task also keeps the
watermark of rule 6. While a partition is quiet, the capped watermark rises towards that at the speed of real time (`dataflow/src/task/watermark_catch_up.rs`), and so does
not outrun the steady time. Time does not count while the task's markers go unanswered, or for a gap of over three seconds in the worker's clock. A watermark is
never above that of rule 6.

**Tests.** The case, and the last three tests in `crates/billing/tests/clocks.rs`.

**Cost.** Each input's progress in a marker has one more field, of one byte unless its watermark is held back. A task that is catching up writes about one marker a
second. When a held-back watermark rises is not in the log, so a replay may see it rise at another moment, within what rule 6 allows.

**What remains.** A last heartbeat that shows the present time has its rows only after up to the length of the outage, unless an operator accepts the clocks.
Producers that share wrong clocks, and put their heartbeats over 20 s ahead of those, are believed, and windows close early.
Since records are [held by age](../age.md), that costs charges only if the leap is by more than `attribution + grace`. Until the clocks go back, the log is the same as after a real outage, when such a heartbeat must count.
