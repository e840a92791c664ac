# SQL's state expires by the log's time, in a fixed order

**Problem.** A count by user, a deduplication or a join grew for ever. Flink's `table.exec.state.ttl` goes by the worker's clock, so a job that catches up after an outage keeps what a punctual one dropped, and gives other rows.

## By what time

None of the rejected options was built.

| option | verdict |
| --- | --- |
| The job's age | It stands still in an outage, which suits a promise to producers. But after a shuffle it depends on how far other tasks have come, so a replay would decide differently. |
| Each row's logged time, with rows taken as they come | Partitions reach a task at different speeds. Rows of 0, 50 and 100 s that come as 0, 100 and 50 would expire a key with a time of 60 s. |
| The same, but a row waits only if it is in doubt | A row is safe if it is less than the time ahead of the watermark, and of its key's last write. That would keep the latency of a job without expiry. It needs a second buffer that keeps each key's changes in order. |
| **Each row's logged time, with timers** | Chosen. The engine already gives a process with timers its events in an order that follows from the log. |

The price is latency: rows wait for the watermark at each shuffle. That order is by each partition's watermark before a row, which can be seconds behind the row. So each event also checks what has expired by its own time.

## What expires

| option | verdict |
| --- | --- |
| Retract a key's rows when it expires | All operators would stay consistent, but yesterday's totals would be deleted from their streams. Flink keeps them. |
| Forget whole keys | A join's busy key, or a distinct count's, would never be idle, and would grow for ever. |
| **Forget silently, and rows or values one by one** | Chosen. |

Four operators assert that a retracted row is there. Those assertions stay: `RowExpiry` counts each row's copies, and holds back the retraction of one that it has let go. It keeps two more copies of each row, which was not measured.

Three cases would have given stale rows for good.

- A group whose `MAX` stays the same gave no change, so the next operator forgot a row that was still live. It now gives the row again.
- `IN` was a join with a `DISTINCT`, which cannot give a row again without becoming a result that changes. The join now takes the subquery's rows itself, and a repeat only renews its row. That also saves a stage.
- A sink that has forgotten a key did not delete it when its new group failed `HAVING`, so a user would have stayed capped. It now writes one deletion for a key that it does not know.

Whether state expires is in the plan, and only the time is a parameter. State that was written without times cannot be given any, so `--replace` does not keep it across that change.

**Tests.** `sql/tests/sql/expiry.rs` runs 16 queries live, and with a backlog, crashes and rescales, and compares their results. Flink cannot be the oracle, since its answers depend on its clock.

Once, on processes, 40,000 records came in 20 s while two workers and a log leader were killed. A count and a deduplication with a time of 2 s had the rows that their records' logged times give.
A new key's count then took 0.04 to 0.11 s while all partitions were busy, and 0.6 to 1.0 s while they were quiet. That is six samples each, of an unoptimized build on a loaded machine.
