# After a takeover, `split_late` behind another operator took late events to be on time.

**How it showed.** In `split-late-forgets-its-watermark.patch`, a closed window got a second row after a crash.

**Cause.** An operator's own watermark started at the minimum, and was first raised at the end of a turn, after that turn's events.

**Fix.** Operators raise their watermarks before every event, the first included (`dataflow/src/task/operator_chain.rs`). Watermarks that came with shuffled events are
kept in the task's state.

**Tests.** `a_closed_window_gets_no_second_row` in `crates/stream/tests/jobs/order.rs`, and the takeovers in `outages.rs`.

**Cost.** See [outage-changes-what-timers-do](outage-changes-what-timers-do.md), whose fix this is part of.
