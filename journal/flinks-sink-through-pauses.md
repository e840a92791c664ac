# Flink's exactly-once sink through pauses

Real Flink [lost records](bugs/paused-coordinator-aborts-live-transactions.md) when single nodes were paused. The fix had been tested only with a script that imitates its requests.

The case [`flinks-sink-loses-nothing-through-pauses`](../tests/cases/flinks-sink-loses-nothing-through-pauses) runs Flink 2.2.1 with its connector 5.0.0. It copies a topic with twelve subtasks, a checkpoint every 300 ms and a request timeout of two seconds.
One of three nodes is paused for three to five seconds, 100 times, and the copy must go on after each. It takes about ten minutes, so CI leaves it out. All runs were on an overloaded machine.

| Build | Transactional ids | Orders | Missing | Doubled | Commits that Flink logged as failed |
| --- | --- | --- | --- | --- | --- |
| d77941c7 | A new one for each checkpoint | 54,394 | 0 | 0 | 0 |
| d77941c7 | Pooled | 52,689 | 0 | 0 | 0 |
| 310471b2 | A new one for each checkpoint | 57,679 | 0 | 0 | 0 |
| Release 0.6.0 | A new one for each checkpoint | 56,344 | **411** | 0 | 28 |

Each row is one run. The last shows that the case finds the bug.

## Other cases in transactions

With `IN_TRANSACTIONS=1`, the producer of the cases' harness commits its records in transactions, and counts only those as acknowledged.
All 22 cases of backups, restores, groups and full disks that were run so on 92948a33 held. `silent-clicks-fill-the-disk` needed a second try to set its scene.
With 1,000 records in a transaction, where there are now 20,000, it never filled its disk.
Cases that make their own producers, the audit and the tests in Rust are not affected by it.
