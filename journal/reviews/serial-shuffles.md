# An independent review of serial shuffles, the stamps of rows, and the restart for repeating timers

The subject is the last parts of [outage-changes-what-timers-do](../bugs/outage-changes-what-timers-do.md) and of [deferred-timers-make-a-huge-commit](../bugs/deferred-timers-make-a-huge-commit.md).
No attack lost or doubled a row, or made a job loop. One more class of job depended on timing, and is fixed.

## What was found

| Finding | State |
| --- | --- |
| Timing decided the results where two shuffles are sorted together and a timer or a window follows only one. It did in 23 of 136 generated jobs. | Fixed: such shuffles are serial. The tests are in `outages/side_by_side.rs`. |
| Two windows whose panes share a group, and whose rows are shuffled apart and connected, were suspected of being ranked by an inexact watermark. | They did depend on timing, but also with one task, where the second shuffle is not sorted. So `is_exact` was not the cause. They are among those 23. |
| If a window's rows are shuffled again and connected with another stream before timers or expiring state, both now wait while either is quiet. They used to pass in many layouts, in an order that depended on timing. | Kept. They wait in the task's state, and the guide states the rule. |
| With several partitions, the other side's events now wait while the side that `timers_on` follows is quiet, in some jobs with a window where they used to pass. | Kept. Two plain streams always did that. The followed side's timers fired in every job while the other side was quiet. |

## What was attacked

The drivers were not kept. A generated job has two sides, such as raw events, timers, windows or sessions, and one of eight ways for them to meet.

| Attack | Result |
| --- | --- |
| 200 generated jobs, live, after a backlog, across takeovers and under the scheduler, with one partition and with three | The same rows after the fix. Three of the jobs have no shuffle, and could not be planned with nine tasks. |
| 136 of them with one side silent, on the code before these changes, after them, and after the fix | The last two findings above. The fix itself holds back nothing that passed before it. |
| The restart for repeating timers, on a real worker with three nodes and 30 MB of state on demand | In one run, the task started again once, and wrote each of its 4,002 rows once. By reading, a full replay leaves no block in the log, so the task cannot give up twice on one worker. The simulator has no such job. |
| State from the last release: 1,245 jobs and layouts ran on the same input under both builds | 968 have another shape, which `Wiring::check` refuses before a task reads anything. 262 have the same shape and stored the same bytes. 15 have the same shape and slices of the same lengths, with other contents. All of those put the rows of timers or sessions into a second window, where stamps now have other values. So the format stays 17. |
| Billing | It has the same fingerprint under both builds, and no shuffle of it is serial or sorted. |
| The cases `outage-changes-what-timers-do`, `outage-keeps-expired-entries` and `connect-reorders-one-partitions-events` | All hold. The first two ran before this review's fix, which does not apply to a job with one stream. |

## The tests

| Test | Verdict |
| --- | --- |
| The first three of `outages/one_side.rs` | As strict. They are the former expected failures, with the same jobs, inputs and layouts. |
| `so_do_repeating_timers_that_deferred_events_set` | As strict. Only its name and its expectation changed. |
| `a_window_of_rows_and_of_events_that_are_written_out_too` | It had gained four layouts but lost one of the expected failure's two, with three partitions and eight tasks. That is back, and passes. |
| The other tests of repeating timers in `large_commits.rs` | Unchanged, and they still limit a commit. But a rehearsal now restarts a task as a worker does, so they no longer tell whether the limit on deferred work or the restart kept it small. |
