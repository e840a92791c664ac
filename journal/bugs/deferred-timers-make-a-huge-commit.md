# Timers behind an event that waited for its state all fired in one commit.

No result was wrong, but a commit that outgrows a worker would kill each successor too. Billing has both timers and state that is fetched on demand.

**How it showed.** In a review, and then in `stream/tests/jobs/large_commits.rs`, where 4 MB of rows went into one commit that should have had about 256 KiB. It was never run at a size that kills a worker.

**Cause.** After a takeover, an event may wait for state that is fetched on demand. The rest of that turn's input is deferred behind it, and counts as read, so no commit can come until all of it is done.
If one of those records moved the watermark, every timer and window that this made due had to fire before the next record, and so in that commit.

**Fix.** Before a lane defers another event, it works out an upper bound on the watermark that each operator will have by then (`Clock::ceiling`). No operator's watermark passes that of its input, so the
deferred rises of the input clocks give the bound. If more than 256 entries of one store of timers or windows lie below it, the lane leaves the event unread (`defer_due` in `dataflow/src/task/operator_chain.rs`).
Because a timer can set the next, it does the same if the bound is more than a second ahead of the timers' watermark, or ahead of the timers below it by more than a second in sum. What is due then fires in later turns, with commits between them.

This changes no result, because it is exactly what a lane does when its turn runs out of fuel: it fires only overdue timers, takes no further event, and does what is due before it takes one.
A bound that is too high or too low therefore affects only where a turn ends. The task cannot stall, since the rule applies only while an earlier event waits, and that event is done once its state has come.

**Tests.** Four tests in `large_commits.rs` failed before the fix: timers after a leap of the watermark, timers after a rise of 1 ms, timers that each set the next, and windows.
A fifth, from [the review](../reviews/deferred-timers.md), has a hundred timers that repeat every 20 ms. It failed until the limit of a second was summed over the timers.
`stream/tests/jobs/deferred_timers.rs` compares the results of an undisturbed job with those of one that is taken over again and again. It fails if a lane takes the event without doing what is due.
The simulator's job has no timers and few keys, so it does not reach the new rule by itself. With the rule forced on at arbitrary points, 1,000 seeds of `simulate state` and the tests of `stream` and `billing` passed.
There is no outside case.

**Cost.** While part of its state is still only in the log, a task may need one more round trip to its shard for each second of event time, and for each 256 timers or windows that fall due.
The sum makes that one for each 45 ms where a partition has 1,000 timers a second, by arithmetic.
If a partition's records are more than a second apart, a job with timers fetches state for about one of them at a time. The review has measurements.
A task in which no event waits does no more work than before, and no format changes.

**What is not limited.** The deferred events' own output is limited only by the input of one turn.

**Timers that deferred events set.** Those are not known when the events are deferred, so each could still repeat for a second of event time in one commit. A turn of 512 events whose timers repeat every
millisecond would have made 512,000 calls. To count every deferred event as a timer would have closed the gap, but a partition with 5,000 events a second would then advance by only 14 ms for each round trip.

Instead the task gives up. If a timer has set another during the deferred work, and the output has reached 768 KiB, nothing of it is committed. The task starts again and reads all of its state first,
as it does for a key that was not announced (`run_deferred` in `operator_chain.rs`). It then defers nothing, so that happens at most once on each worker. The cost is that one slow restore. Billing's timers set no others, so it never pays that.
`so_do_repeating_timers_that_deferred_events_set` in `large_commits.rs` was the expected failure.

[The pairs of an interval join](one-step-makes-a-huge-commit.md) are a separate bug.
