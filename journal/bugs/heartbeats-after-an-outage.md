# After an outage of minutes, a workload's last windows and `no_impression` rows never came

**How it showed.** In the case `heartbeats-after-an-outage`, the nodes are off for five minutes with every clock right. A last heartbeat on each partition then
closed nothing, however long one waited. The bug came with the [cap on watermarks](clock-step-during-failover.md), and is not in 76aff74.

**Cause.** A heartbeat lost the length of the outage, even if it was ahead of the clocks and so could not have been read off them. What a record had lost was never
given back, since a task learns of the steady time only from further records.

**Fix.** A heartbeat that is over 20 s ahead of the clocks that have leapt counts in full, as it does at any other time. For all else, a task also keeps the
watermark of rule 6. While a partition is quiet, the capped watermark rises towards that at the speed of real time (`dataflow/src/task/watermark_catch_up.rs`), and so does
not outrun the steady time. Time does not count while the task's markers go unanswered, or for a gap of over three seconds in the worker's clock. A watermark is
never above that of rule 6.

**Tests.** The case, `crates/billing/tests/clocks.rs` and `crates/stream/tests/jobs/clock_leaps.rs`.

**Cost.** Each input's progress in a marker has one more field, of one byte unless its watermark is held back. A task that is catching up writes about one marker a
second. When a held-back watermark rises is not in the log, so a replay may see it rise at another moment, within what rule 6 allows.

**A second fix: rows were late for as long as the outage.** After 150 s without the log, a `no_impression` row took 149 s, where rule 6 allows 35. Three ways were weighed.

| billing's sources | result |
| --- | --- |
| Plain | Every charge would wait 30 s after an outage. |
| Believing a leap at once, with no cap and no wait | It is the least code, and state that is held by age loses no charge by it. But two seconds of wrong clocks would split `spend` into fragments for the length of the leap, which four cases forbid. |
| **Steady until the leap has lasted 25 s** | No record waits, and rows are at most 25 s late. The task then asks the shard the question that a plain source asks. |

No mechanism could be deleted, since the released guide promises both `steady()` and the wait of a plain source. The cap also kept wrong clocks from lifting the floor below which impressions are refused.
The join now caps that floor by the steady time itself (`LogClocks`). That closed a hole too: heartbeats that were ahead of wrong clocks could lift the floor, and cost charges.
The same readings keep a click from being marked `late` by a leap that the clocks have taken back.

**What remains.** Clocks that are wrong for over 25 s now carry billing's watermarks along, so windows close early and their sums come in several rows.
Producers that share wrong clocks, and put their heartbeats over 20 s ahead of those, are believed, and windows close early.
Since records are [held by age](../age.md), that costs no charge. Until the clocks go back, the log is the same as after a real outage, when such a heartbeat must count.

**The argument was checked** by a separate review, and holds. A heartbeat that is ahead on purpose after an outage, and one from a wrong clock, are the same record at the same logged time.
