# A job without event time reordered its output for the next job

**How it showed.** A job shuffles its rows and has no window, timer or join by time, as with `DISTINCT`, `scan` or billing's ledger. The next job has windows by a column of those rows.
After an outage of the first, its input partitions reached each output partition at different speeds, so the second took punctual rows for late. If the first had fewer tasks than partitions, the second closed no window.

**Cause.** The first job has no watermark that it could [announce](../chained-jobs.md). Its shuffle may carry none, and if it does, nothing makes its user keep that moving.

**Options.** Only the last was built.

| option | verdict |
| --- | --- |
| Announce whatever watermark reaches the sink | One quiet input partition, which harms such a job in no other way, would stop its readers' windows. Billing's `budgets` is nearly always quiet. |
| Let the reader treat each writing task as a partition | It cures shared and unwritten partitions, but not the backlog of one task's several inputs, or a task without keys. |
| Announce how far the inputs have been read in the log's order, and have each shuffled event bring its position | It needs no event time, but changes the shape of running jobs. |
| Announce only once a job has windows over the stream | It would cost other jobs nothing. But a reader that starts later would meet past outages without announcements. |
| **Announce the task's age** | Chosen. Age already crosses shuffles and rescales, and no event has to bring anything. |

**Fix.** A task of a later stage has two ages: all input before the *settled* one has been processed, and none that it has had is younger than the *logged* one. It announces the first as its watermark, and dates its witness by the second.
So when a witness counts, every row still to come stems from input that was logged after the witness's. The reader's rule is unchanged. Age also stands still while the log is down or a node sees a producer's backlog, which a position would not.
A task announces at most twice a second, with one row, so a marker costs only the marking of its batches. The refusal of SQL windows over empty partitions is gone.

**Cost.** Such a job now sends ages through its shuffles: each sender commits one slice for all receivers about every two seconds, even while it is idle. A job that forwards events reports its age every 5 s, where billing did so once a minute.
By `bench/idle.py 6`, in one run of 30 s each, a cluster with an idle billing job went from 766 to 1,481 TCP segments a second. The cost under load was not timed.
Tasks could fall silent once ticks show that the job is idle. But the first events after that would have to bring a fresh age with them, and readers' idle timeouts would stand still. That was not built.
A tick's bound is three rounds ahead, and the shuffle adds two seconds, so a reader's windows close some five seconds late, and up to about fifteen after an idle time.

**What went wrong on the way.** Billing's test that crashes all tasks every four steps never ended. The first guess was that each new instance repeated its age, and it no longer does, but that was not enough.
The changed timing had left a ledger with more than four turns of partial aggregates and no output, and mere progress waits half a second for its marker. Any task could have been caught so.
A new instance that has a backlog now commits its first progress at once.

**Tests.** `sql/tests/sql/chains.rs` has backlogs, layouts, crashes and rescales of a `DISTINCT`, and `billing/tests/charge_readers.rs` has windows over `charges`.
The simulator runs the writer's side, since its job has a `scan`, but has no reader of that output.

## The third job of a chain

A job without event time that read the backlog of an earlier job passed its disorder on. In a test with 504 rows, the third job rejected 160 as late.

| option | verdict |
| --- | --- |
| Pass the first job's witnesses through the second's operators | A filter drops them, and an operator with state would count them twice. |
| Hold the age while any of the first job's witnesses waits | The second job may not be able to decode them, and a writer that goes by age sends its witness up to half a second after its row. |
| **Each announcement has a bound, and the reader holds its age from where it heard of that** | Chosen. A task announces in the same marker as the first row beyond its last bound, so no row comes unannounced. |

A job without a shuffle announced nothing at all, so a filter lost what its input knew. It now announces its age, but only once it has heard an announcement: a filter of clients' records keeps its partitions' order and its readers' latency.
All its tasks read the announcements, even those without a partition of that input, since a reader waits for every task.
The first version also counted tasks that have no partition at all, as when the output is wider than the input, so its readers closed no window.
It also held billing's age for a job that writes its `budgets`, and a stop of that job would have stopped expiry. A job with event time now waits only for the writers of the inputs that have it.

A deduplication by `PROCTIME()` has timers, so it announced its watermark, which is the log's time and says nothing of its input's order. The first attempt had it announce its age instead, and the third job still rejected 73 rows:
the age passes rows that wait for their timers. An age now counts only once the watermark has passed the moment at which it was heard.

A hold ends if the writer is removed, or if a batch without the mark shows that whoever writes the stream now announces nothing.

## A row from the future in a backlog

A witness that is dated in the future counted as of when it was written, so in a backlog of 42 s the reader rejected 380 punctual rows. Ages now travel with the log's time at that age, and a witness counts as no later than that.
A relaying job gives the lesser of its own and its writer's. The time is not saved, since the next tick brings it again. Dropping such witnesses instead would have stopped all windows over producers whose clocks are a little ahead.

## What it leaves

These are by reading.

- The reader's lateness must cover the lag between the writer's producers. The writer knows no event time, so nothing could tell a slow producer from a quiet one.
- A witness waits in memory for up to half a second. If a crash loses that of the very last row, a window closes only with the next row, or by an idle timeout.
- A witness is the row with the latest timestamp of its half second. After a backlog that need not be the latest by the reader's column, so the last windows wait for one more row.
- Windows of `PROCTIME()` announce the log's time, and relay nothing. Their rows are in the order of that time whatever their input's was.
