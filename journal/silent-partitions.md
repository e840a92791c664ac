# A partition that says nothing

Pacing has since been removed: see [age.md](age.md).

The contract holds an impression until the watermark of `clicks` has passed it, and has no idleness timeout. So while a `clicks`
partition was silent its task grew without bound, and at 4 GiB it panicked, again after every restart.

- **Stop the whole task.** It reads its inputs in one order, so the heartbeat that would free it lies behind what it refuses. A deadlock.
- **Always keep the two sides in step.** A test, or a quiet hour, with no clicks would get no `rejects` for its impressions. It would
  also give up the log's order between inputs for everyone, to guard against a rare case.
- **Spill to disk.** The log is the only storage, and the unread input is already in it.
- **Leave the side that leads in the log, once the state is large.** Chosen. Only this one was built.

The side that lags is always read, so there is no deadlock. The other waits only while its watermark is a minute beyond any partner
of what has been read. By then no waiting event that is on time has an outcome due, and the lagging side is what holds windows open.

At first the minute counted from the other side's latest event, both ways. That was wrong for clicks, which match impressions of up to
`attribution` earlier. When `impressions` fell silent, charging stopped after a minute, with nine minutes of impressions still held, and
so did cutoffs. The tests had compared only final results. `billing/tests/pacing.rs` compares with an unpaced job after every burst.

The hard part was the cursor. A feed has one, and a skipped slice would lie behind it after a restart. So the waiting partition gets a
feed of its own, and the task's state says so. We thought that a job that joins on event time is right in any order. That is
so only for events that are on time: see [pacing-and-late-events.md](pacing-and-late-events.md).

The job asks for this by name, with `Job::pace`. Doing it for every join would be wrong: a table join whose rows are rarely updated
has a large state and a silent side, and is perfectly well.

The limit itself came from 32-bit handles. Wider ones would cost every entry more, so instead there is one index for each 4 GiB.
Once, by hand, 4.8 GB were put in one map, most of it expired, and every key was then found or not found as it should be.

On a running cluster with `pace-above=1MiB`, a million impressions were sent to two partitions with no clicks, while workers and nodes
were killed. Each task stopped at 1.05 MB of state, with about 470,000 records waiting. A first click was charged at once. When the rest
came, under more kills, all 100,000 were charged and every impression was counted.
