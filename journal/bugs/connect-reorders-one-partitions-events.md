# A key's events from one partition changed order when they took different ways through a job.

**How it showed.** In `connect-reorders-one-partitions-events.patch`, sales met prices that came after them, once both shared a commit. The
guide also admitted that events which branch around an `on_demand` process could overtake those that waited in it.

**Cause.** Each side of a `connect` had a shuffle with tags of its own, and a task reads a marker's slices tag by tag. The same held for
shuffled streams that were merged, or written to one stream. And events waited for their state in the process alone.

**Fix.** Shuffles whose events meet again form a group, and those of a group that come from one stage share one tag for each receiver
(`flow/shuffle.rs`). Once an event waits for its state, everything that would touch state, output or a watermark after it goes on one list,
and is done in that order (`flow/deferred.rs`).

**Tests.** `crates/stream/tests/jobs/order.rs`.

**Cost.** An event in a shared tag takes one more byte, which changed the format. One side of a `connect` no longer runs ahead unless the other
does. After a takeover, a second `on_demand` process in the same stage fetches its entries one event at a time.

**What remains.** Events that part and then pass different numbers of shuffles, or different tasks of a middle stage, have no order when
they meet again. A `known_issue_` test in `order.rs` shows it.
