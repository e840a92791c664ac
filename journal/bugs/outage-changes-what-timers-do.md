# After a backlog, timers fired and entries expired later than they would have live, which changed a job's results.

**How it showed.** In `outage-changes-what-timers-do` the guide's `silent_sensors` reported 5 of 10 silences after its worker had been down.
In `outage-keeps-expired-entries` the guide's `first_seen` passed on 20 of 40 records.

**Cause.** A turn took hundreds of records before it ran timers and expiry. A shuffle sent its watermark after its events, and at most
ten times a second. With several senders, one could also be any distance ahead of another.

**Fix.** A lane now does all that its watermarks have made due before each event, earliest first (`task/lane.rs`). A shuffled event carries
the watermark that its sender had just before it. With one sender, the receiver moves its own watermark to that. With several, events wait in
the receiver's state and are taken in the order of those watermarks, and then of their senders (`task/sorter.rs`). Sorting by event time
would have broken each partition's order. Only the shuffles that lead to a job's own timers, expiring state or `split_late` are sorted.
Windows, sessions and interval joins give the same rows for events that are on time in any order, so they do not wait, and nothing in
billing does. A stage with one lane now closes its panes between events, so that its late events always get the same rows.
Timers and rows that fall due together go in the order of their keys, since a takeover loses the order in which they came.
Where connected streams have different numbers of partitions, an event of a sender that has only one of them is ranked by that one's watermark.
At first it was also given the other's latest, which depended on timing. Such an event now waits while the narrower stream is quiet.

**Tests.** `crates/stream/tests/jobs/outages.rs` gives each operator the same input live, after a backlog and across takeovers, in up to five
layouts, and demands the same rows.

**Cost.** With several partitions, a quiet one now holds back the events of a process that has timers or expiring state, and not only its
timers. Those events are logged once more while they wait, and each takes about 100 bytes of memory besides. They are delayed by the
lateness and by up to 100 ms for the next watermark. Events wait while a leap in time is worked off. Every record costs a look at its lane's
timers. Shuffled events have a header where they need one, and tasks have more stores, so the format changed.

**What remains.** With several partitions, an event that is behind its own partition's watermark can still meet a window, a session or an interval
join before or after the other partitions have closed it. It is then counted in the window's first row or a further one, joins a session or
starts its own, and finds or misses a partner. Three `known_issue_` tests in `outages.rs` show this, and `split_late` avoids it. Treating
every such event as late would be repeatable, but would give further rows for windows that are still open, which billing's rule 5 forbids.

After a shuffle, a process whose timers follow two different watermarks has the same ones fired before each event. But their order between two
events can differ, and so can what a side's timer finds expired, since a shuffle does not tell of every step of each watermark. A fourth
`known_issue_` test shows this.

Where timers follow only the narrower of two connected streams, an event of a partition that only the wider has may come before or after any of
them. To tie it down, those timers would have to wait for the wider stream, which is what `timers_on` is there to avoid. A fifth test shows this.
