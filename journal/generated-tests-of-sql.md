# Generated tests of replacements and stacked operators

**Problem.** The bugs of replacements and of a row's place had one root: a case that nobody had listed counted as safe. Tests that list cases share that fault.

**What there is,** all in `crates/sql/tests/sql`.

| test | what it draws | what it demands |
| --- | --- | --- |
| `mutated_plans.rs` | Seven kinds of query. Each byte of the stored plan is changed in turn, which gives 130 to 250 plans that run. | The replacement is refused, names a loss, or writes what the changed plan writes from the start. |
| `mutated_replacements.rs` | Listed parts of a query, alone and in pairs. | The same, and that the changes which the manual allows keep all state. |
| `stacked.rs` | Up to three operators before a lookup, an upsert, groups or windows. | The rows of plain loops, when it runs live, as a backlog, reprocessed and with more tasks. |

A plan is changed through its bytes, so that a new field needs no word in the test. That also makes plans which no statement could give. Those that do not run, repeat a column's name or have a wrong width are passed over.
Conditions are left to the second test, since they may change although state is kept. `PLAN_SEEDS` and `STACKED_SEEDS` draw more queries.

**Planted bugs.** Each was put back by hand.

| bug | caught by |
| --- | --- |
| An operator's identity lacks what it computes, or its fields' names | `mutated_plans.rs` |
| Another stream inherits the state. The watermark of another column is kept. | Both tests of replacements |
| A join's sides are swapped. One stream's offsets are taken for another's. Keys change their bytes. A condition moves in front of an operator. | `mutated_replacements.rs` |
| A lookup behind a timer loses its row's position. An older row wins an upsert. | `stacked.rs` |
| `--reprocess` takes old pauses for idleness | `stacked.rs`, but only once it had windows with an idle timeout. Its first form missed this. |

The loss of rows that wait in a lookup was not planted again. No change of one byte reaches a parameter such as the keys' encoding, or swaps two sides, which is why the second test stays.
