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
(`stream/src/task/probation.rs`). At the first record that would carry a watermark over a leap, the task reads on for the marks alone. If those show that the clocks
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
Each has a `known_issue_` test.

**Why no fix is possible.** Take two runs. In the first, every machine is off for 25 minutes, and all clocks are right. In the second, every machine restarts at once,
and from then on all clocks of nodes, workers and producers are 25 minutes ahead. Monotonic clocks start again at a boot, so each process has the same disk, the same
readings and the same messages in both. In the first run, windows must close and unmatched clicks must get their `no_impression` rows at some time, with no operator.
Say that this has happened after a time W. It has then happened in the second run too. Now put that run's clocks right, and send an event with the right time, or the
impression of such a click. If the error was larger than W, the event is on time by any right clock, and its result has already been given without it. So any
system that recovers by itself has a W, and we can only choose it. To wait for an operator after each outage would break the promise that outages only delay results.

**What is left to try.** These would narrow the harm, and cannot end it.

- A plain source learns that the clocks have gone back only from a record. If none comes within the 30 s, even a short leap is believed. The task could ask the shard.
- Billing could hold a late impression for `attribution` from the watermark at which it came. Clicks that follow their impressions would then be charged again as soon as
  the clocks are right.
