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

Other sources are not capped unless they ask. An outage looks just like wrong clocks, and a lower watermark after one would change what timers and expiry do.
To refuse producers after every leap would need an operator after every outage.

**Tests.** `crates/billing/tests/clocks.rs`, `crates/stream/tests/jobs/clock_leaps.rs`, `crates/log/src/shard/clock/tests.rs`, the simulator's
`a_leap_at_a_boot_is_noted_in_each_record_for_good`, and the case `heartbeats-from-clocks-ahead`.

**Cost.** After a real outage of over two minutes, billing's windows and `no_impression` rows are late for about as long again, and impressions are held for that
much longer, unless an operator accepts the clocks. Marks have a new
field, which is 8 bytes in memory and in the first pushed slice of a tag, and nothing in the index while it is zero. Speed was not measured.

**What remains.** Each has a `known_issue_` test.

- Clocks that stay ahead carry the steady time ahead by as long as they do. Beyond `attribution`, clicks go unbilled. Any rule that ever catches up with a
  real outage without an operator must do this, since the two look alike.
- A source that is not `steady()` is carried ahead as before. The log is the same after an outage and after wrong clocks, so no watermark is right for both.
