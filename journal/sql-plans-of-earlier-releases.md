# Old SQL plans are corrected when they are read, or converted when the upgrade is finished

**Problem.** A job stores its plan, and with it the planner's and the functions' mistakes. Release 0.5.0 rejected `SUM(cost) + 0.30 / SUM(cost)` for every total from 100 up,
and its jobs had to go on. A function cannot simply change under a running job, for two reasons.

- A retraction is computed again from the stored row. If the row was rejected or rounded otherwise when it came, a sum is off for good, or a join panics on a row that it never had.
- A key that is computed otherwise splits its group. Six sales at 0.285 become three at 0.28 and three at 0.29 (`upgrade-splits-a-group-of-rounded-doubles`).

**Decision.** New jobs get a third version of plans, which runs as it is written. An older plan is corrected each time it is read (`plan/former.rs`), if no former function makes a key or a distinct value,
or is computed again for a retraction. The last step before an upsert counts as safe, because it replaces its key's row whatever that was. Nothing that is stored changes, so this needs no step at `upgrade finish`,
covers stopped jobs and backups, and keeps the way back. The other jobs keep their former results until they are [converted](#converting-the-rest).

It is all or nothing for each release's functions. The first draft decided for each expression, which was wrong in two ways. A join filters out null keys with a copy of the key's expression,
so a corrected filter would have passed a row whose former key was null, and null keys would have met. And all scans of a stream share the first one's computed columns.

**Types.** The fault in decimals was in a result's type, which everything after it assumes. `expr/former/wide_decimals.rs` therefore follows the dropped places through projections, and restores the scale before any state.
It does not follow them through a `UNION`, and a product of such a sum still needs the old scale. Two operands that both saturate would compare equal, so a comparison aligns only one.

**Resuming.** A statement resumes its job if it gives the job's plan. So each `INSERT` is bound a second time by the rules of 0.5.0, behind a thread-local flag.
Once, 4,552 generated expressions were started as jobs in 0.5.0, and all 23 plans were the same byte for byte. Eleven plans from that release are kept as a test.

## Converting the rest

| option | what it would correct | verdict |
| --- | --- | --- |
| Swap the plan at `upgrade finish` | The same jobs as above | It is safe in just the same cases. A job keeps only its `INSERT`, without tables and views, so it cannot be planned again. |
| Replay the input into the same output | Everything, if the input is whole | Totals fall to zero and grow again, keys that no longer exist stay, and appended rows are doubled. The engine cannot catch up silently. |
| Replay into another stream, then reconcile and switch | Everything for upserts, if the input is whole | It doubles the state for as long as the replay takes, and needs a resumable procedure of many steps. Retention has seldom left the input whole. |
| A column in each row that says which functions made it | Functions on the way of a retraction | It changes rows that the last release must still find in its lists, and each operator's widths. |
| **Retract each stored row by the former functions, and insert it by the corrected ones** | The same | Chosen (`run/conversion.rs`). |

**It is local.** Expressions run between an operator and the next shuffle, in that operator's task. Behind the shuffle there are only values. So an operator that retracts rows need only remember, for each key, which functions its rows went through.
No task waits for another, and no step has to be recorded in the catalog. The plan's text stays, so statements still resume their jobs, and a stopped job or a restored backup converts itself whenever it runs in format 22.

**Each key is converted once.** A walk over the operator's keys runs between turns, as chores do. It gives a key's rows again and marks the key, in one commit. Until then the key's events take the former functions, so no event waits for a conversion.
A key that has no rows is marked at its first event. A walk may miss a key that changes under it, so those are noted and come last. A crash only starts the walk again.
A row that both functions compute alike goes no further than its task, so nothing is written or rejected twice.

**The marks stay.** A flag for each task only saves the walk. A rescale gives a task keys from parents that have finished and from parents that have not, so its new tasks walk again, by the marks.
That costs one entry for each key, in the operators that a corrected function follows and in the job's tables with primary keys. An operator that upserts needs none, since repeating an upsert does no harm.
That also lets the jobs that were corrected on reading write their idle keys again, such as a total that release 0.5.0 had rejected and deleted.

**Joins were the hard part.** A key may have millions of pairs, so it is converted in steps, between which the task commits but takes no event. A corrected condition changes the counts of partners, so the rows without a partner go first.
An outer row whose key has a null is not kept at all, and its retraction must still take the right functions. Its sender therefore adds a value to the key of a corrected row. Sending the conversion as one event under a third key would have let it overtake its row.
The price is that such a row's result can be absent or double for a moment, as when any row changes its key.

**Costs.** A task fetches the converting operator's state from the log once, and computes each row up to four times. The marks are not loaded on demand, so every later takeover reads them. None of that was timed. A new job pays a branch for each event and step.

**Checks.** `tests/sql/conversion.rs` compares old jobs with new ones on the same input, through crashes, rescales, state that is only in the log, and workers that are late to hear of the format.
The case `old-sql-jobs-are-converted-at-the-upgrade` does so with the real releases 0.4.0 and 0.5.0, and goes back to 0.5.0 on the way.

## What cannot be converted

**Keys of rows that were not kept.** Take `GROUP BY ROUND(price, 2)` over input that only grows. One sale at 0.285 and one at 0.284 each leave the same state and output, a group of 0.28 with one row, but their right results differ.
So no function of state and output converts both, and retention may have deleted the input. The same holds for distinct values, for rows that pass a `UNION` from such input, and for an outer join's rows with null keys.
Switching splits the group, and staying keeps it whole under a wrong key. Which is worse depends on the table's readers, so `tagline upgrade convert` leaves it to the operator.
The test for this class is on the safe side: any column that feeds a key counts, even through a `SUM`.

**Values of such rows.** By the same argument, a sum over input that only grows keeps what earlier rows added. Those jobs switch by themselves, since that only makes later rows right.
An ignored schema and a lost `key.format` are of this kind too. Switching there could change a table's primary keys, and so count its rows twice, as `upgraded-job-counts-connects-rows-twice` did.

**Faults that are not in a function.** These could be converted in principle, and are not. A `UNION` or `%` of wide decimals has the wrong type in the plan, and so in every stored row after it.
Release 0.4.0's `AVG`, `TO_TIMESTAMP` and `TO_TIMESTAMP_LTZ` are stored as the casts and products that a user might have written. Its rekeyed tables and first rows by `PROCTIME()` use other operators, whose state lacks the rows' offsets.
The way out of these is to [replace the job](replacing-a-job.md) by its own statement, which is planned anew. That keeps its place in its inputs, and the state of the operators that come out the same.

## Telling an old job without a second binder

Until format 23, each statement was bound twice, the second time as 0.5.0 did, through a thread-local switch in 13 places. That gave the exact plans of old jobs, and plans for old workers. No such worker runs any more, so it is gone.
Stored plans run and are converted as before. A statement now resumes a job of 0.5.0 or earlier if today's plan is the stored one, or if the job has the same `INSERT` text and tables.

- A job keeps the text of its `INSERT` alone. So a statement that names a view must give the same plan, or it is refused, and `tagline job start sql --name NAME` resumes the job.
- Computed columns are compared by their names and operands. To compare them whole would refuse nearly every job with event time, since `TO_TIMESTAMP_LTZ` has changed. The command warns when it has gone by the text.
- The tests of conversions keep the old plans in `sql/tests/sql/former-plans.txt`.
