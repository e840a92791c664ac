# A task that turned without committing was never replaced.

**How it showed.** `stale-repeats-of-one-impression-stall-a-worker` kept a task busy for hours, and nothing took it for hung.

**Cause.** The controller replaced a task only if its worker was silent or its thread showed no progress. Visiting an item of a queue counted as progress without end,
and so did any turn, whatever came of it.

**Fix.** Work within one turn counts as progress only for a minute, after which the thread is hung like any other (`state/src/progress.rs`).
And the controller replaces a running task that has had work for a minute and has got none of it done (`controller/src/stalls.rs`). Work is an unsaved marker, or input that pacing does not hold back.
A takeover would only set back a task that waits for a shard, so time in which some shard has no leader does not count. One task is replaced every five seconds at most, and
each successor that gets no further is given four times as long, up to about an hour.

The rule goes by the task's own report. A task that has committed all that it was sent asks the log nothing, so a subscription that wrongly stayed silent on a live connection would show
only in `tagline status`. No such fault is known.

**Tests.** The four that follow those of hung threads in `controller/tests/controller/hangs.rs`, and `a_turn_that_goes_round_a_queue_for_ever_stops_counting_as_progress` in `progress.rs`.

**Cost.** A task's report has one more field, so the format changed. While a full disk keeps markers from being saved, tasks are replaced in vain, and must read their state again.
