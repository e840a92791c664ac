# Expiry gave wrong sums behind a join, and across a replacement

**Fixed.** A model that had not written the code found these on real processes. Its scripts are in `scripts/expiry`.

## Retractions

**How it showed.** With `table.exec.state.ttl`, sums of positive values went negative: -89 where 11 is right, and -80 where 20 is.

**Causes.** Each operator let its state go by itself, and nothing made them agree. There were three kinds of disagreement.

| kind | where | fix |
| --- | --- | --- |
| An operator renewed a row and told nobody, so the next one forgot it first | A join or a top-N that got an upsert which changed nothing. A top-N whose key changed while some of its rows stayed. | It gives the row again. A join does so only for left rows and outer sides, since a pair lasts no longer than its left row. So a busy subquery of `IN` costs no more than before. |
| An operator worked out what it had given from state that had since expired | An outer join or `NOT IN` whose partner had gone. A top-N whose rows had moved up behind one that had gone. `IN` gave a row a second time when its value came again. | It goes by a record: a row's stored count of partners, and the places that were given (`given_rows.rs`). |
| A group took the retraction of a row from before it started again | Partitions take turns only to about a second, so this remains possible when the other two are mended. | A group keeps the rows that it has counted, by value (`counted_rows.rs`). Joins, top-N and sinks did so already. |

**Options that were not built.**

| option | why not |
| --- | --- |
| Refuse such queries | All of them can be mended. |
| Only have groups pass over unknown rows | `COUNT(*)` has no values by which to tell rows apart, so a wrong retraction would take another row's place. |
| Retract rows as they expire, and hide that from the sink | A sum of orders by their customers' regions would fall as the orders expire. Flink's does not. |
| Stamp each retraction with the time at which its row was given | Every operator would store that, and the stamps of a join are not in order. |
| Let groups expire only by the watermark | After an outage, the first row would find its group alive and its table's row gone, and count twice. |
| Have a top-N give the rows that move up at once | An idle key would end with whichever rows expire last, instead of its last result. |

**Costs,** none of which was measured. A group whose input retracts keeps two copies of each distinct row of arguments. A top-N of rows that only grow gives all of a key's first rows at each change. Jobs without expiry do the same as before.

**A wrong guess.** The seeded test first demanded that no live row is ever missing from a sum. But a row that expires in a join and comes again is in the next operator twice, as in Flink, and a top-N there then has no room for another.
Equal rows cannot be told apart, so only retracting at expiry would cure that. The same seed showed that `IN` doubled rows, which Flink does not.

**Tests.** `sql/tests/sql/expiring_changes.rs` generates chains of joins, subqueries, top-N and groups, and runs them amid crashes. Each row's value is a power of 256, so a sum shows which rows it has.
While all rows come again in time, the sums must equal those of plain loops. Otherwise each must still be a sum of rows, and have all that are live.

## Replacing a query

**How it showed.** A `TUMBLE` that replaced a `GROUP BY` rejected ordered rows as late. Groups that were kept behind a new `FOR SYSTEM_TIME AS OF` expired at once.

**Cause.** A replacement did compare the inputs' kinds of time. But it handed a watermark on all the same if any state with timers was kept, and with expiry even the sink's rows have those. So has a lookup, with which it also happened without expiry.

**Fix.** State that follows time is not kept if one of its inputs changes between the log's time and event time. That is in the engine, so it holds for Rust jobs too. The command names the loss.
In SQL, state that expires also depends on the columns of its tables' `WATERMARK`.

The groups could be kept only if all their times were rewritten at the handover, and the two clocks have no fixed distance by which to do that.
