# After a backlog, timers fired and entries expired later than they would have live, which changed a job's results.

**How it showed.** In `outage-changes-what-timers-do` the guide's `silent_sensors` reported 5 of 10 silences after its worker had been down.
In `outage-keeps-expired-entries` the guide's `first_seen` passed on 20 of 40 records.

**Cause.** A turn took hundreds of records before it ran timers and expiry. A shuffle sent its watermark after its events, and at most
ten times a second. With several senders, one could also be any distance ahead of another.

**Fix.** A lane now does all that its watermarks have made due before each event, earliest first (`task/lane.rs`). A shuffled event carries
the watermark that its sender had just before it. With one sender, the receiver moves its own watermark to that. With several, events wait in
the receiver's state and are taken in the order of those watermarks, and then of their senders (`task/sorter.rs`). Sorting by event time
would have broken each partition's order. Only the shuffles that lead to timers, expiring state, `split_late`, sessions or a second window are sorted,
and none of billing's is.
Timers and rows that fall due together go in the order of their keys, since a takeover loses the order in which they came.
Where connected streams have different numbers of partitions, an event of a sender that has only one of them is ranked by that one's watermark.
At first it was also given the other's latest, which depended on timing. Such an event now waits while the narrower stream is quiet.

A late event used to meet a window, a session or an interval join before or after the other partitions had closed it. Now its own partition's watermark decides.
One whose pane has closed there is shuffled alone with that watermark, and gets a further row in each window that ends by then (`flow/window.rs`). Sessions take
their panes through the sorter. An interval join stamps each event with the watermark, and makes a pair only if neither event could have been forgotten before the
other came (`flow/join.rs`). Billing's rule 5 demands one row for an open window and allows either for a late event, so billing uses `merging_late_events`.

At first every shuffle before a window or a join was sorted too. That stopped ordinary jobs: while one partition was quiet, a `scan` that also fed a window wrote nothing, and a join
behind a `scan` made no pairs. Now an event carries its partition's watermark through such shuffles as a *stamp*, and does not wait. A pair has the greater stamp of its two events.
Sessions, and whatever needs the rows of a window in order, still have earlier shuffles sorted, but only those whose events reach no sink without a window (`Graph::complete_groups`).

Behind a shuffle that is left unsorted, timing still decided which session a late event joined, and where a window's further row came among later timers. Now only the late events are sorted there,
in front of the window, so the other branch waits for nothing (`flow/late_events.rs`). They leave in the order of their stamps, and then of their keys, their times and a digest of their aggregates.
At first the input record broke ties, but a timer has none, and a join's pair has that of whichever event came second. An aggregate whose encoding varies from run to run, as a `HashMap`'s does, has no fixed digest.
They also wait in front of a window that has no shuffle of its own and leads to another. With one sender they do not wait.

**Tests.** `crates/stream/tests/jobs/outages.rs` gives each operator the same input live, after a backlog and across takeovers, in up to five
layouts, and demands the same rows. The cases behind an unsorted shuffle are in `outages/late_events.rs`.

**Cost.** With several partitions, a quiet one now holds back the events of a process that has timers or expiring state, and not only its
timers. Those events are logged once more while they wait, and each takes about 100 bytes of memory besides. They are delayed by the
lateness and by up to 100 ms for the next watermark. Events wait while a leap in time is worked off. Every record costs a look at its lane's
timers. Shuffled events have a header where they need one, and tasks have more stores, so the format changed.

An event that is late only in its own partition now gets a further row, or misses a partner, where a slow partition used to save it. Such rows stay in memory until
their window closes. Sessions, and windows whose rows lead to timers or other windows, no longer spread the sending of their panes over time, and their late events wait
for every partition. A pane takes one more byte, and an event in a join, or in a shuffle before a window or a join, up to ten.

Behind a shuffle that is left unsorted, a late event waits in the task's state until every partition is beyond its stamp. Sessions, and windows after a shuffle, have one more store for that,
and shuffles before sessions carry stamps. That store is in memory, with one entry for each event, and it grows while a partition is quiet.

**What remains.** Where a window's rows are merged with shuffled events that are written out too, its panes are left unsorted along with those. Timing then decides whether the further row of a late event
is late for a second window, which counts it once either way. `known_issue_a_window_of_rows_and_of_events_that_are_written_out_too_depends_on_timing` shows it. A further row could keep its event's stamp, which has not been tried.

After a shuffle, a timer of one side sees the other side's watermark only as far as the task has heard of it. That shows in `Out::watermark`, in
what it finds expired, and in its order among other timers, also those of a later process. And where timers follow only the narrower of two streams, an event of a partition
that only the wider has may come before or after any of them. Three `known_issue_` tests show this. We tried refusing such jobs at their start, and undid that: it also
refused billing's own join behind a shuffle, whose results do not depend on timing, and `timers_on` is promised to work.

Take two runs in which a partition's left watermark passes a timer. In the first, another partition's right stream then stays quiet for ever. In the second, it has long
been beyond the timer, but the task that reads it is down. The timer's task has received the same in both. In the first it must fire, since that is what `timers_on` is
for, so it fires in the second too, with a right watermark that a live run would not have shown. Only the log could tell the two apart: each task would have to announce
how far it has read in the log's order, and every such timer would wait for all of them. We did not build that.

Nor can any other meaning of `timers_on` do without the log's order, not even one that differs from a live run. Let the left watermark pass a left timer first in partition 1, and the right watermark pass a right timer first in partition 2.
Then each passes the other timer. If partition 1 never takes its second step, the left timer must fire alone. If partition 2 never does, the right one must. So when both steps are taken, whichever is heard first decides.

**A fix is left to try.** One task could read all partitions of such a job in the log's order, and send every step of both watermarks to every receiver, in line with the events. Every stage before those timers would then
have a single task, also for a join whose results do not depend on timing, and sources that read `ahead` would not be helped. That has not been built either.
