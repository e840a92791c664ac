# Clocks that were ahead for two seconds at an election or a boot left all later clicks unbilled

**How it showed.** In `clock-step-during-failover` and `clocks-boot-ahead`, nodes and producers were 25 minutes ahead for seconds. Then 0 of 100 valid clicks were
charged. Heartbeats from such producers did the same, even without an election.

**Cause.** Any change of leader counted as an outage, over which the logged time may leap. It was the only cap on watermarks, which never go back, and heartbeats
had no cap.

**Fix.** A shard keeps a *steady time*, which follows any leap of over a minute, or two at an election, only at double speed. Each record's mark says how far the
logged time and the wall clocks were ahead of it, so a replay decides alike. Billing's sources are `steady()`: an event counts as no later than the steady time.
A heartbeat may be ahead on purpose, so it only loses the wall clocks' lead, or its own Kafka timestamp's while the logged time is still ahead. One that is
[well ahead even of the clocks](heartbeats-after-an-outage.md) loses nothing. `status` warns
while the steady time is behind, and `clock accept` ends that.

Other sources cannot be capped like that, since a lower watermark after a real outage would change what timers and expiry do. They wait instead
(`dataflow/src/task/clock_jump.rs`). At the first record that would carry a watermark over a leap, the task reads on for the marks alone. If those show that the clocks
have gone back, the leap's records are capped as a steady source's are. If the clocks stay for 30 s, or an operator accepts them, the records count in full.
`status` also warns when clocks go back from a time that was believed.
To refuse producers after every leap would need an operator after every outage.

**Tests.** `crates/billing/tests/clocks.rs`, `crates/stream/tests/jobs/clock_leaps.rs`, `crates/log/src/shard/clock/tests.rs`, the simulator's
`a_leap_at_a_boot_is_noted_in_each_record_for_good`, and the case `heartbeats-from-clocks-ahead`.

**Cost.** After a real outage of over two minutes, billing's windows and `no_impression` rows are late for about as long again, and impressions are held for that
much longer, unless an operator accepts the clocks. Marks have a new
field, which is 8 bytes in memory and in the first pushed slice of a tag, and nothing in the index while it is zero. Other jobs that use event time
pause for up to 30 s after such an outage, and again if a task is taken over while the steady time catches up. They read the input of that time twice. Speed was not measured.

**What remains.** Clocks that stay ahead for long enough still carry watermarks along: for longer than `attribution` in billing, and for over 30 s at a plain source.
The expected failures are `known_issue_clocks_that_stay_ahead_for_many_minutes_carry_the_steady_time_along` and `known_issue_clocks_that_stay_ahead_make_events_of_a_plain_source_late`.

**Why no fix is possible.** Take two runs. In the first, every machine is off for 25 minutes, and all clocks are right. In the second, every machine restarts at once,
and from then on all clocks of nodes, workers and producers are 25 minutes ahead. Monotonic clocks start again at a boot, so each process has the same disk, the same
readings and the same messages in both. In the first run, windows must close and unmatched clicks must get their `no_impression` rows at some time, with no operator.
Say that this has happened after a time W. It has then happened in the second run too. Now put that run's clocks right, and send an event with the right time, or the
impression of such a click. If the error was larger than W, the event is on time by any right clock, and its result has already been given without it. So any
system that recovers by itself has a W, and we can only choose it. To wait for an operator after each outage would break the promise that outages only delay results.

**A second fix: a partition that is quiet.** A plain source learned that the clocks had gone back only from a record. If none came within the 30 s, even a leap of two seconds was believed, and later events were late.
None can come if the leap was over 30 minutes, since the shard then doubts the clocks that have gone back, and refuses producers. Now a wait that runs out ends with a question (`worker/src/clock_check.rs`).
The task asks the input's shard what its nodes' clocks show (`Query::Clocks`), which includes clocks that are in doubt. If the answer shows that the clocks have gone back, the leap's records are capped. Otherwise they count in full, as before.

Nothing of this is saved. The query is new in format 18. A successor that finds some of those records unprocessed waits and asks again. It decides alike unless the clocks have changed again meanwhile, or real time has reached the leap.
That was so already, if a record came between one instance's wait and its successor's. What was committed stands in either case.

The tests are in `sim/tests/simulator/clock_jumps.rs`, with a real worker on simulated nodes. `a_leap_that_is_taken_back_makes_no_event_late_even_if_no_record_shows_that_in_time` and
`a_task_on_another_shard_than_its_quiet_input_hears_that_a_leap_was_taken_back` failed before. `clock_leaps.rs` has a takeover at each step. It was not run on real processes.
A wait that runs out takes one more commit on the input's shard, and goes on for as long as that has no leader.

At first the task read the clocks from the mark of a marker of its own. That missed a leap of under 30 minutes if the task was on another shard than its input, so the query replaced it.

**Billing cannot hold a late impression longer.** The idea was to hold one for `attribution` from the watermark at which it came, so that clicks are charged again as soon as the clocks are right.
Rule 1 allows a longer hold, but rule 6 says that an impression is never charged twice. One that is sent again after it was charged and forgotten is just as late as a first one behind a watermark that has leapt.
We tried it, and such an impression was charged a second time, with every clock right. `an_impression_that_is_sent_again_after_its_expiry_is_not_held_for_a_later_click` in `billing/tests/contract.rs` shows that, and the change was dropped.

To do it only after a leap does not help, by reasoning. A producer may send an old impression again then too, and a mark does not say how far the clocks are behind the steady time, so nothing shows that its `ts` is current.
Billing would have to remember the charged impressions beyond their expiry, for as long as the clocks might prove wrong, and that is only another choice of W. Its answers are unchanged.

**Billing's version 3 does just that.** It [remembers its charges](../remembering-charges.md) for `horizon`, so only clocks that were ahead by more than that cost a charge.

**The argument was checked** by a separate review, and holds. Both runs give every process the same input until the clocks are corrected, so some results must be given too early in one of them. Lowering watermarks afterwards would limit the harm to those, but would open windows that have been written.

**Stopping the job when the clocks go back** was thought through, and not built. The watermark would be as far ahead when the job went on, so the events that waited would still be late.
In SQL they are in the rejects now, from where they can be sent again. A stop would save none of them, and would also hold up every result that needs no event time.
