# After a backlog, timers fired and entries expired later than they would have live, which changed a job's results.

**How it showed.** In `outage-changes-what-timers-do` the guide's `silent_sensors` reported 5 of 10 silences after its worker had been down.
In `outage-keeps-expired-entries` the guide's `first_seen` passed on 20 of 40 records.

**Cause.** A turn took hundreds of records before it ran timers and expiry. A shuffle sent its watermark after its events, and at most
ten times a second. With several senders, one could also be any distance ahead of another.

**Fix.** A lane now does all that its watermarks have made due before each event, earliest first (`dataflow/src/task/operator_chain.rs`). A shuffled event carries
the watermark that its sender had just before it. With one sender, the receiver moves its own watermark to that. With several, events wait in
the receiver's state and are taken in the order of those watermarks, and then of their senders (`dataflow/src/task/sorter.rs`). Sorting by event time
would have broken each partition's order. Only the shuffles that lead to timers, expiring state, `split_late`, sessions or a second window are sorted,
and none of billing's is.
Timers and rows that fall due together go in the order of their keys, since a takeover loses the order in which they came.
Where connected streams have different numbers of partitions, an event of a sender that has only one of them is ranked by that one's watermark.
At first it was also given the other's latest, which depended on timing. Such an event now waits while the narrower stream is quiet.

A late event used to meet a window, a session or an interval join before or after the other partitions had closed it. Now its own partition's watermark decides.
One whose pane has closed there is shuffled alone with that watermark, and gets a further row in each window that ends by then (`dataflow/src/operators/window.rs`). Sessions take
their panes through the sorter. An interval join stamps each event with the watermark, and makes a pair only if neither event could have been forgotten before the
other came (`dataflow/src/operators/join.rs`). Billing's rule 5 demands one row for an open window and allows either for a late event, so billing uses `merging_late_events`.

At first every shuffle before a window or a join was sorted too. That stopped ordinary jobs: while one partition was quiet, a `scan` that also fed a window wrote nothing, and a join
behind a `scan` made no pairs. Now an event carries its partition's watermark through such shuffles as a *stamp*, and does not wait. A pair has the greater stamp of its two events.
Sessions, and whatever needs the rows of a window in order, still have earlier shuffles sorted, but only those whose events reach no sink without a window (`Graph::complete_groups`).

Behind a shuffle that is left unsorted, timing still decided which session a late event joined, and where a window's further row came among later timers. Now only the late events are sorted there,
in front of the window, so the other branch waits for nothing (`dataflow/src/operators/late_events.rs`). They leave in the order of their stamps, and then of their keys, their times and a digest of their aggregates.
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

## Rows that are merged with other shuffled events

**How it showed.** Timing decided whether the further row of a late event was late for a second window, which counted it once either way. That was found with events that are written out too,
but it happened with any shuffled events, and with the rows of sessions.

**Cause.** A row had no stamp, so the second window judged it by the merged watermark, of which one side was only as far as the task had heard.

**Fix.** Before such a merge, a further row keeps its event's stamp, and what a timer makes has the watermark of its own process (`dataflow/src/operators/row_watermarks.rs`). A pair keeps its stamp if a row completes it.

The tests for that found two more bugs, which are fixed too:

- Two shuffles that share their tags, such as two that lead to one output stream, gave each event the lesser of both watermarks as its stamp. A window that read only one of them could be beyond that.
  A shuffle's watermark now counts for another's stamps only if it holds back all of their readers (`Graph::shares_stamps`).
- Where a window's rows were shuffled again and connected with another stream, even ordinary timers depended on timing. The middle stage takes the panes and the other stream in no fixed order,
  and each event was ranked by both watermarks. Such shuffles now have separate tags, and an event is ranked by its own watermark (`Graph::separate_carriers`).

**Tests.** The second half of `outages/late_events.rs`, and the last four tests of `outages/windows_and_joins.rs`.

**Cost.** A window before such a merge has one more table, with an entry for each further row that waits. A late row is now late for the second window even if the other stream is behind.
Where the tags are separate, events wait for both streams, even in a job of one partition.

## Timers that follow one side alone, after a shuffle

**How it showed.** Such a timer saw the other side's watermark only as far as the task had heard of it. That showed in `Out::watermark`, in what it found expired, and in its order among other timers,
also those of a later process. Where it followed the narrower of two streams, an event of a partition that only the wider has could come before or after it.
We tried refusing such jobs at their start, and undid that: it also refused billing's own join behind a shuffle, and `timers_on` is promised to work.

**Cause.** No meaning of `timers_on` can do without the log's order across partitions. Let the left watermark pass a left timer first in partition 1, and the right watermark pass a right timer first in partition 2.
Then each passes the other timer. If partition 1 never takes its second step, the left timer must fire alone. If partition 2 never does, the right one must. So when both steps are taken, whichever is heard first decides.

**Fix.** The shuffles before such timers are *serial* (`dataflow/src/shuffle/inline_watermarks.rs`). One task reads all partitions in the log's order, and finishes what is due in one lane before another takes a record.
It sends every rise of its watermarks to every receiver, in line with the events (`dataflow/src/task/inline_watermarks.rs`). A receiver does all that one item makes due before it takes the next. So all that it does follows from the log.
Events are still sorted, so what did not depend on the log's order across partitions still does not.

**Tests.** `outages/one_side.rs`. Its first three tests were the expected failures.

**Cost.** Every stage before such timers has one task, even if the job's results would not have depended on timing. So one core limits the job's input, a slow shard delays all partitions, and the outputs of those stages are on one shard.
Each rise of a watermark, of which there is at most one for each millisecond of event time and stream, takes about ten bytes for each receiver, and a commit. It counts as a record in the receiver's figures.
Windows in those stages do not spread the sending of their panes over time. If several shuffles feed one of those stages on the way to the timers, they are sorted together. Throughput was not measured.
Billing's join comes before its first shuffle, so its plan, its stores and its shuffles are as they were.

**What is not promised.** These results follow from the log's order, as they always did within one partition. They may differ if the producers' records are logged in another order, or if a source reads `ahead`.

## A source that reads ahead

**How it showed.** [The audit](../audit.md) found by reading that the fix above excepts a source that reads `ahead`, and that the promise did not. The test below confirms it: the same log gives other rows than in a live run.

**Cause.** A serial shuffle passes on the order in which its sender took its input. A source that reads `ahead` is not taken in the log's order with the other sources, so timing decides that order.

**Fix.** None was tried. A job avoids the bug by leaving `ahead` off those sources. Billing has it on no source.

**Test.** `known_issue_timers_of_one_side_behind_a_source_that_reads_ahead`, in `outages/one_side.rs`, is expected to fail. One of its two sources reads `ahead`, and without that the job passes as `the_order_of_two_sides_timers`.
By reading, the same can happen if both do and their partitions are on several shards. No test shows that, since a rehearsal has one shard.

**The later fix.** The planner ignores `ahead` on sources if the job has a serial shuffle, or if it has several sources and a timer, a window or a join depends on their watermarks at each event
(`Graph::order_sources`). The second half was not in the report: timers that follow both sides had the same fault, since the watermark that a sender gives each event depends on how it interleaved its sources.
Refusing such jobs was the other option, but it would have stopped programs that run today. The job's shape still names the feed that was asked for, and cursors are kept for each partition,
so stored jobs resume. The cost is that a slow shard delays such a task's other partitions too. The tests are the two in `outages/one_side.rs` whose names end in `behind_a_source_that_reads_ahead`.

## Timers and windows on each of two streams that meet later

**How it showed.** In [a review](../reviews/serial-shuffles.md). Two processes with timers that wrote one stream gave other rows after a backlog. So did timers, or a second window, behind the merged rows of two windows.
The timers did so even in a job of one partition and one task.

**Cause.** Shuffles whose events meet later form one group, and are sorted together. A sorter fixes only the least of their watermarks at each event. How far each one has come beyond that,
and in which order they rose, depended on timing. A timer or a window that followed only one of them could see that.

**Fix.** Such a group is serial too (`Graph::mark_partly_followed_groups`). Only shuffles that need an order count, so two windows that simply write one stream are planned as before.

**Tests.** `outages/side_by_side.rs`.

**Cost.** These jobs pay all that a serial shuffle costs, and their results follow from the log's order in the same way. The rule errs on the safe side. It also takes in a tumbling window's rows
that are merged with raw events before timers, for which no test showed a difference.

## Jobs that were started before these three fixes

A job that gets a serial shuffle, separate tags or a table of stamps has another shape. If it has state from an earlier build, its tasks refuse that state and leave it unchanged, so it must be started afresh.
No other job's encoding changes. Some get other values for their stamps, which mean what they did before.

## Timers whose rows are merged with a slower stream

**How it showed.** In [a review](../reviews/answers-after-the-engine-rewrite.md) with generated jobs. A window's rows were connected with a stream before a process with timers, and its rows were merged with a further stream.
That process gave other rows after a backlog, although no event was late. The last release has this bug too.

**Cause.** The two streams share their tags, and the window's rows have others. So an event of the first stream has no watermark for the rows, and it was ranked by the lesser of the two that it has.
But nothing waits for the further stream's watermark, since that stream needs no order. An event could therefore leave before one of a lower rank had come.

**Fix.** Only the watermarks of shuffles that need order count for that rank (`Sorter::add`). No job's shape or encoding changes.

**Test.** `timers_behind_a_window_and_a_stream_whose_rows_are_merged_with_a_slower_stream`, in `outages/partly_sorted.rs`.

## Sessions of a window's late rows

**How it showed.** In the same review. Sessions took a tumbling window's rows with `already_partitioned`, and were then merged or connected with another stream. After a backlog the job gave other sessions.
The smallest such job gave the same rows if no event was late, or if the merge was left out. The last release has this bug too.

**Cause.** By reading, the other stream reaches a sink without a window, so the group of the window's panes is left unsorted (`Graph::complete_groups`). Timing then decides at which watermark the sessions see a further row.

A second window in the sessions' place had the same fault.

**Fix.** Such a further row keeps its late event's stamp, by which the sessions then hold it back like any late event. The stamp is packed into the number under which the row waits (`operators/row_watermarks.rs`).
Sorting the panes, or adding the table of stamps, would have changed the shape of jobs that run today, and refusing them would have stopped them. A row that already waits at an upgrade has no stamp, and is taken as before.

**Tests.** The last three in `outages/partly_sorted.rs`.

## The three generated jobs that depended on timing

A review once found three of 3,901 generated jobs whose rows depended on timing, and kept neither them nor its generator. `generated_jobs_in_any_layout_and_with_any_timing` now draws jobs as it did:
six layouts, late events, and four timings, half of them with state that is fetched on demand. It prints the seed and the program of each mismatch, and goes on.

Of 3,600 seeds, one differed. None did of 300 in the older test, which also rescales its jobs. Jobs that the planner refuses count among those.

**The job.** Seed 3064 shrank to a join, without a grace, of a window's rows with a merge of two processes. One process had both inputs, and the other only one. A backlog gave 7,603 pairs, and a live run 7,518. With punctual events the two were equal.

**Cause.** In such a job each event [waits only for its own stream](rows-depend-on-the-number-of-tasks.md), so the other stream's watermark may rise meanwhile. But the event's stamp was the lesser of its sender's two watermarks, which that rise could pass.
The join then judged the event by its own clock, which also follows the window, and so depends on how far the window's panes have been read.

**Fix.** A stamp counts only the watermarks that its event holds back (`dataflow/src/task/operator_chain.rs`). An event that is behind its own partition's watermark is therefore late there, even if the other stream is further behind.
The test is `late_events_that_wait_only_for_their_own_stream_meet_the_same_rows_of_a_window`. The review had three such jobs in about as many, and nothing can show that they had this cause.
