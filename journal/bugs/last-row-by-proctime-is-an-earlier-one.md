# The last row by `PROCTIME()` was an earlier one

**Fixed within a partition, and open across partitions.**

**How it showed.** A deduplication kept each key's last row by `ORDER BY arrival DESC`. A row that was logged while the clocks were an hour ahead stayed the last for that hour, although the clocks were put right and `tagline clock accept` was run.

**Cause.** The rows were compared by their logged times, and those go back at such an acceptance.

**Options.**

| option | verdict |
| --- | --- |
| Order by position in the log | It is right within a shard. But stamps that are ahead of the clocks only count records, so for that hour the busiest shard's rows would beat all others, where logged times are right. A reader can also push one shard's stamps ahead. |
| Order by position only against rows from before a setback, which shows as a stamp ahead of its logged time | A cold start and a reader also put stamps ahead, and each shard's stamps stop at a slightly different time. So one shard would win in ordinary operation. |
| Keep each partition's times from falling | The rows after the setback would keep the wrong time, and beat other partitions' for that hour. |
| Replace a row if either its position or its time is less | That is no order, so the result would depend on which row reaches the task first. |
| **A row replaces any of its own partition** | Chosen. It is never worse than before, and is the rule that upserts have. |

**Fix.** `sql/src/plan/places.rs` adds the partition and the offset to the rows when the job is built. A row without them is compared as before, and release 0.5.0 ignores them, so running jobs gain the fix and need no new plan.

- **Several rows** need a total order, which "later in its partition, or else later in time" is not. So a row that has a later time than a later row of its partition takes that row's time, in the hidden column by which it is sorted (`run/places.rs`).
  That costs a look at the first row, and a pass over the key's list only if the new row is not the latest.
- **Behind a join,** rows come out of their partition's order, which is why the offset is needed too, and each new row takes a pass over the list. A join's stored rows cannot gain columns, so only new plans get this.
- **A stream that is read twice** has one reader, which adds the columns. The other scans cut them off.

**What remains.** A key whose rows are in several partitions. Rows that can be retracted, as those of an outer join, since a retraction must find its row unchanged. An `ORDER BY` with a second column, which would decide among all rows that took one time.
No job can cure the first: a row from an hour ahead in one partition and a later one in another look just like a punctual row and one that is read an hour late.
A full cure needs the log to say at which stamps a shard's clock was set back and by how much, and state that is sorted again then.

Two ways without the log's help were worked through later, and neither was built.

| option | why it fails |
| --- | --- |
| Each task adds up the setbacks that it sees between ticks, and adds those to its rows' times | Ticks are a second apart, so each shard's sum is up to a second wrong, for good. Rows of different shards would then be misordered in ordinary operation. |
| Each task counts the setbacks, and rows are ordered by that count and then by time | A task that starts, or takes a partition, after a setback counts fewer than the others, and its rows would lose for ever. |

The second was thought to work if the ticker counts, in each tick, once all shards have accepted the clocks. It was tried with two others on a model of three shards' clocks, stamps and ticks, `scripts/proctime/orders.py`.
None was built in the engine. The table has the seconds in which some row loses to an earlier one of another shard, after a setback or a push of an hour.

| case | logged time, as now | the ticker's count | stamps, if just one row's is ahead | age, if the rows' ages are far apart |
| --- | --- | --- | --- | --- |
| Ordinary operation | 0 | 0 | 0 | 0 |
| A setback while the job runs | 3,540 | 2 | 0 | 4 |
| A setback before the job starts, as in any replay | 3,540 | 3,540 | 1 | 3,540 |
| A reader pushes a shard's stamps while the job runs | 0 | 0 | 1 | 0 |
| The same before the job starts | 0 | 0 | 3,599 | 0 |

- **The count** misses the first seconds, which is just when the refused producers retry, and a key that then gets no further row stays wrong. Ticks belong to a job, so a replay would also give other rows than the job did. And the ticker keeps nothing, so the shards would have to store the count.
- **Age** has the same gaps. A task that reads ahead also knows only an upper bound of a record's age.
- **Stamps** cure the setback, but let any reader make one shard's rows win for an hour with no clock wrong.

The steady time, which every record's mark has already, was modelled last (`scripts/proctime/steady.py`).

| case | logged time, as now | steady time |
| --- | --- | --- |
| The clocks are an hour ahead for 100 s | 3,539 | 38 |
| The same for ten minutes | 3,539 | 538 |
| The same for two hours | 3,539 | 3,539 |
| All clocks are right. After an hour's outage, one shard has a leader 5 s after the other | 0 | 3,601 |

Each shard catches up by itself, so this order would trade a fault that takes wrong clocks for one that takes only an outage.

So the fact must be stored with each record, beside its logged time, and be passed on to new shards. That changes the store's format, backups and the protocol, besides every row that is ranked or upserted.

**Tests.** The four tests of a partition's order in `sql/tests/sql/ties.rs` failed before. The last test there is expected to fail.

**A lead, not built.** Stamps were turned down because any reader could push them. They now [stay within two seconds](../../docs/architecture/time.md#stamps) of right clocks, so a stamp that is minutes ahead of its logged time shows a setback, a restore or a recovery.
A row could carry that lead in the spare bits of its hidden partition, and replace any row without one whose time lies between its own and its stamp. That would serve upserts and top-N, but not rows that can be retracted, and sources would have to hand the stamp to their decoders.
