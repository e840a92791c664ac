# A key's events from one partition changed order when they took different ways through a job.

**How it showed.** In `connect-reorders-one-partitions-events.patch`, sales met prices that came after them, once both shared a commit. The
guide also admitted that events which branch around an `on_demand` process could overtake those that waited in it.

**Cause.** Each side of a `connect` had a shuffle with tags of its own, and a task reads a marker's slices tag by tag. The same held for
shuffled streams that were merged, or written to one stream. And events waited for their state in the process alone.
Events also lost their order if they passed different numbers of shuffles, or different tasks of a middle stage, since they then came from different senders.

**Fix.** Shuffles whose events meet again form a group, and those of a group that come from one stage share one tag for each receiver
(`dataflow/src/shuffle/mod.rs`). Once an event waits for its state, everything that would touch state, output or a watermark after it goes on one list,
and is done in that order (`dataflow/src/graph/blocked_events.rs`).

A partition's events now have one sender in each stage. No shuffle skips a stage: events are relayed through it, in the same tags as those that they will meet.
A stage that gets events by key and shuffles them again has one task (`dataflow/src/plan/planner.rs`). If sinks of different stages write one input's events to one stream, the
records of the earlier are relayed to the later (`dataflow/src/api/sink.rs`). Where relayed and keyed events are written together, one task writes each partition.

The other way would be to number each partition's events and sort them where they meet. Every task of a middle stage would then have to tell every receiver how far it
has come in every partition, after each commit, and events would wait for the slowest. We did not build that.

**Tests.** `crates/stream/tests/jobs/order.rs`.

**Cost.** An event in a shared tag takes one more byte, which changed the format. One side of a `connect` no longer runs ahead unless the other
does. After a takeover, a second `on_demand` process in the same stage fetches its entries one event at a time.

A middle stage of one task limits the job to what one core does there, and its outputs are on one shard. `Stream::unordered` gives the order up for more tasks. Each
relay costs a commit, and relayed events wait with those of their group for a watermark, if those do. Billing has two stages, and none of this applies to it.
