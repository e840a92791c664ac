# Events that follow a watermark of `Time::MAX` are taken in an order that depends on timing

This is open. It takes a heartbeat, since an event counts as no later than when it was logged. Billing rejects such a heartbeat.

**How it showed.** In the [review of deferred timers](../reviews/deferred-timers.md), a job with timers behind a shuffle gave other rows after a backlog than live,
once a heartbeat with the greatest possible time had come from a source with no lateness. It has no script.

**Cause.** A shuffled event waits until no sender can have an earlier one, which [later watermarks show](outage-changes-what-timers-do.md). None is later than `Time::MAX`, so such events are taken as they come.

**A fix is left to try.** A source could hold its watermark below `Time::MAX`. The events that follow would then wait for ever, as they do behind any time that no later event passes, so a job would have to stop and say why.

**Test.** `known_issue_events_behind_a_watermark_at_the_end_of_time_depend_on_timing` in `crates/stream/tests/jobs/outages/end_of_time.rs`.
