# A job's rows depended on its number of tasks

**Found by** the independent test of suspected bugs on 2027-01-08, as `rows-depend-on-the-number-of-tasks`. The guarantees had admitted it, and three tests were excused for it.

**How it showed.** A job wrote the sessions of two streams to one output, and some events were late. Copies with 2 and 10 tasks differed in about 15 of 4,850 rows.

**Cause.** The two shuffles were sorted together, by the lesser of their watermarks. An event that waited for one watermark held the other back, for all keys of its task.
So whether a key's timer had fired before its late event depended on which other keys shared the task.

**Options.**

| option | verdict |
| --- | --- |
| Show only the lesser watermark | The timers of one stream would no longer fire while the other is quiet. |
| Give such a stage one task | It changes the shape of running jobs. |
| Release an event once any watermark has passed it | No event holds a watermark back, but the faster stream releases the slower one's events before their own watermark. |
| **Have each event wait only for its own stream** | Chosen. Shuffles that have an input in common must keep that input's order, so among those the third rule applies. |

**Fix.** `dataflow/src/task/sweep.rs`. Such groups are serial, so every task sees each rise at the same place among the events. An event leaves once its watermark is reached, and need not be passed:
the log's order breaks ties, and the last events of a quiet stream would otherwise wait for ever. Nothing that is stored changes.

**Tests.** The three excused tests in `stream/tests/jobs/outages` now compare all rows across rescales, and between 2 and 10 tasks. They failed before, as did the last two of `side_by_side.rs`.

**What remains,** by reading. A timer of one side may set a timer of the other for a time that the other's watermark has passed. Another key's event can then change which of two timers fires first.

## The number of tasks at the start

Five of 180 generated jobs gave other rows with 19 tasks than with one. In each, some events were only relayed through a middle stage, which made others. The next sorter breaks ties by sender, and within a sender by arrival,
so a key's order depended on whether its task was also the relay's. Ranking relayed events by their partition would need that in every shuffled event, and another shape. So the planner now gives such a stage one task, unless the job
calls `unordered()` there. Running jobs keep their tasks, and so their rows. The test is `generated_jobs_that_start_with_other_numbers_of_tasks`.

A window's rows for different keys that tie, and are then given one key, also came in an order that depended on the number of tasks. In a new job, such a stage now has one task too, which costs its parallelism. SQL calls `unordered()`, and so keeps both its tasks and this dependence.
The test is `tied_rows_of_a_window_that_get_one_key_have_one_order_with_any_number_of_tasks`.

Afterwards, 450 fresh seeds of generated jobs gave the same rows with one task and with 19, and live, across crashes and across rescales. Jobs that the planner refuses count among those.

## Jobs that already have their tasks

Only the planner of a new job knew that rule. An upgrade could add timers behind sessions whose stage had many tasks, and so bring the dependence back in any release. (Our first test had a tumbling window, and was refused already, since its shuffle would have had to be sorted.)
Such an upgrade is now refused, unless it calls `unordered()`.
The test is `an_added_sorter_does_not_break_ties_by_the_number_of_tasks`.

A job from before 0.5.0 keeps its tasks in such a stage, and no rescale changes them. So its own order of ties is the same across crashes and rescales, and differs only from that of a copy which starts with other tasks.
Narrowing the stage was considered and not built. Waiting events are ranked by their sender, and a lone sender's events have another form, so it needs a conversion of both. It would change the order in the middle of the job's life, which is the fault that it is meant to cure,
and would take its parallelism unasked. Starting the job anew gives it one task.
A separate review checked this, and it holds. Two such jobs with different numbers of tasks have already written different rows, so no change can make both agree with each other and with their own past.

## Ties in SQL

Of 50 keys with equal counts, a window's top three were 0, 1 and 2 with one task, 1, 5 and 7 with seven, and 5, 14 and 19 with eleven.

The first idea was to carry a hash of each row's former key through the shuffle, and sort by that. It would change every shuffled event, and help only where a sorter runs, which a top-N without a window lacks.
Only a top-N lets the order of tied rows decide, so it now breaks ties by the rows' values, as it already did for rows that can be retracted (`sql/src/plan/ties.rs`). That holds behind a window's aggregate, and for a window's top-N behind any operator with state.
Nothing new is stored, so running jobs gain it. The test is `which_of_a_windows_tied_rows_rank_first_does_not_depend_on_the_number_of_tasks`, which failed before.

An `INSERT` that gives several of a window's rows one primary key still keeps the last to arrive, as docs/sql.md says. Such a query does not say which row it wants.
