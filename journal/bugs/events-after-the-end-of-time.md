# Events that followed a watermark of `Time::MAX` were taken in an order that depended on timing

It takes a heartbeat, since an event counts as no later than when it was logged. Billing rejects such a heartbeat.

**How it showed.** In the [review of deferred timers](../reviews/deferred-timers.md), a job with timers behind a shuffle gave other rows after a backlog than live,
once a heartbeat with the greatest possible time had come from a source with no lateness. It has no script.

**Cause.** A shuffled event waits until no sender can have an earlier one, which [later watermarks show](outage-changes-what-timers-do.md). None is later than `Time::MAX`, so such events were taken as they came.

**Fix.** That heartbeat now ends its partition. If the source leads to a sorted shuffle, a later event is a bad record (`dataflow/src/api/source.rs`). It goes to the job's rejects, or stops the task, which names it.
The record stays in the log, so an upgrade that takes rejects or ignores the heartbeat's successors gets past it. The rule depends on the job and not on its numbers of partitions and tasks, so a `Rehearsal` shows it.
To hold the watermark below `Time::MAX` instead would have kept such events waiting for ever, in silence.
At first that still happened in a source with lateness, whose watermark stops that much short of `Time::MAX`. The rule now covers such sources, and jobs in which only late events wait.

**Tests.** In `crates/stream/tests/jobs/outages/end_of_time.rs`, the input of the former expected failure now stops the job. Two more tests show the reject, and that a job which sorts nothing still counts such an event as late.
Another two show the reject with lateness, and in a job that sorts only late events.

**Cost.** Such a job no longer processes those events, even with one partition, where their order was certain. Every record costs one more comparison.

**What this does not cover.** The stream of `Job::rejects` has no event time, so its watermark is `Time::MAX` from the start. Rejects of different partitions therefore have no fixed order after a shuffle, like the events of a `scan`.
A partition that has ended on one of two connected streams is like [one that the narrower stream lacks](outage-changes-what-timers-do.md).
