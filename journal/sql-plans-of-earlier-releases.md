# Old SQL plans are corrected when they are read, unless their state depends on the fault

**Problem.** A job stores its plan, and with it the planner's and the functions' mistakes. Release 0.5.0 rejected `SUM(cost) + 0.30 / SUM(cost)` for every total from 100 up,
and its jobs had to go on. A function cannot simply change under a running job, for two reasons.

- A retraction is computed again from the stored row. If the row was rejected or rounded otherwise when it came, a sum is off for good, or a join panics on a row that it never had.
- A key that is computed otherwise splits its group. Six sales at 0.285 become three at 0.28 and three at 0.29 (`upgrade-splits-a-group-of-rounded-doubles`).

**Decision.** New jobs get a third version of plans, which runs as it is written. An older plan is corrected each time it is read (`plan/former.rs`), if no former function makes a key or a distinct value,
or is computed again for a retraction. The last step before an upsert counts as safe, because it replaces its key's row whatever that was. Nothing that is stored changes, so this needs no step at `upgrade finish`,
covers stopped jobs and backups, and keeps the way back. **It is not a conversion.** The other jobs keep their former results, and `tagline upgrade` names them.

It is all or nothing for each release's functions. The first draft decided for each expression, which was wrong in two ways. A join filters out null keys with a copy of the key's expression,
so a corrected filter would have passed a row whose former key was null, and null keys would have met. And all scans of a stream share the first one's computed columns.

**Types.** The fault in decimals was in a result's type, which everything after it assumes. `expr/former/wide_decimals.rs` therefore follows the dropped places through projections, and restores the scale before any state.
It does not follow them through a `UNION`, and a product of such a sum still needs the old scale. Two operands that both saturate would compare equal, so a comparison aligns only one.

**Resuming.** A statement resumes its job if it gives the job's plan. So each `INSERT` is bound a second time by the rules of 0.5.0, behind a thread-local flag.
Once, 4,552 generated expressions were started as jobs in 0.5.0, and all 23 plans were the same byte for byte. Eleven plans from that release are kept as a test.

## Converting the rest: designed from reading the code, and not built

| option | what it would correct | why it was left |
| --- | --- | --- |
| Swap the plan at `upgrade finish` | The same jobs as now | It is safe in just the same cases. A job keeps only its `INSERT`, without tables and views, so it cannot be planned again. |
| Retract each stored row by the old functions, and insert it by the new | Rounding and patterns on the way of a retraction | See below. |
| Replay the input into the same output | Everything, if the input is whole | Totals fall to zero and grow again, keys that no longer exist stay, and appended rows are doubled. The engine cannot catch up silently. |
| Replay into another stream, then reconcile and switch | Everything for upserts, if the input is whole | It doubles the state for as long as the replay takes, and needs a resumable procedure of many steps. |

The second is the most promising. A flag for each task is not enough, since a rescale would lose it and convert twice. A mark for each key whose rows differ between the two versions, in a keyed annex, is idempotent:
before an event, an unmarked key with differing rows retracts them by the old functions and inserts them by the new, and a sweep does the same for idle keys.
It needs each operator to list a key's rows, which for a join are all its pairs, and a sweep over tables that are loaded on demand. Until the end of the sweep is recorded, every row is computed twice.

Even then, no stored row can correct a group over input that only grows: the group of 0.28 does not say which of its sales were 0.285. A lost `key.format`, an ignored schema and the order of a rekeyed table are not functions, and also need a replay.
