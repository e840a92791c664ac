# A limit on a whole stream deleted records while the stream was far below it

**How it showed.** In `stream-limit-deletes-far-below-it`, a stream on 12 shards could keep 24 MiB. It was given 8 MiB under one key, and kept 1,133 of 8,000 records.
Adding partitions deleted records in the same way.

**Cause.** Each shard had a fixed share of the limit, by its number of partitions, and nothing looked at the total.

**Fix.** Every second, each leader reports what its shard keeps of such streams to one node, and is told its budgets (`controller/src/retention/sizes.rs`). Nothing is cut
until the total is over the limit. Then the shards with the largest partitions give way first. A shard that has not reported for 5 s counts as empty, so failures err towards keeping.

Two other ways were rejected. If each leader asked the other shards itself, their Raft entries would grow with the square of their number. If sizes went through the controller,
streams would outgrow their limits whenever the control shard was down.

**Tests.** The checker of `simulate retention` demands that no record goes before its stream has been sent more than the limit, and that every stream ends within it.
`sizes.rs` tests the division.

**Cost.** One small message a second for each shard that has records of such a stream, even when idle.

**Across a cut link.** Leaders that reported to different nodes could each keep the whole limit. Each now reports to three, which takes three messages, and keeps to the lowest budget.
That is safe, since a node that misses a report only gives higher ones. The test is `leaders_across_a_cut_link_still_share_the_limit`.

**What remains.** The total is added up from reports that can be a few seconds apart, so a stream can be over its limit for that long.
