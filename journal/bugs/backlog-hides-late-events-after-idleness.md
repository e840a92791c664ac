# A backlog took events for punctual that idleness had made late

**Found by** an independent test of jobs in Rust, by a model that had not written the code. The case is `backlog-hides-late-events-after-idleness`.

**How it showed.** Two copies of a job with `idle_timeout` and `split_late` read one log. The live copy found an event late, and the one that had crashed found it on time.

**Cause.** A task that is behind decodes several slices as one batch, across the ticks between them. `split_late` judged the batch by the highest watermark that its records bring, which leaves out what those ticks do.

**Fix.** For a source with an idle timeout, a batch ends at the next tick.

**Test.** `a_backlog_finds_an_event_late_that_idleness_has_made_late` in `crates/stream/tests/jobs/idleness.rs`.

**Cost.** Such a source has smaller batches in a backlog, if a partition has fewer than 64 records a second.
