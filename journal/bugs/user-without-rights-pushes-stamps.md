# A user could push a shard's stamps an hour ahead

**Cause.** A reader of several shards asks the quiet ones to advance their stamps, and any user was allowed to, by up to an hour. That seemed harmless until adjustments came to be [judged by their positions](../reviews/staged-indexes-and-refund-order.md).
A push then let timing decide a refund that is too large.

**Fix.** A user who may read nothing is refused (`security/src/authorizer.rs`). A reader's push waits in the node until the stamp is at most 1.8 s ahead of the clock, or one of that node's shards has reached it (`node/src/user_pushes.rs`).
The second bound has no slack, so a reader cannot raise it step by step. Members of the cluster are exempt.

**Options.** A shorter horizon in the authorizer would leave an honest reader waiting for ever, since it does not repeat a request that was cut short. Nodes could tell each other their highest stamps, which would help only after wrong clocks.

**Tests.** `a_user_who_may_read_nothing_cannot_push_stamps_ahead` in the authorizer, and `a_reader_that_asks_for_a_stamp_far_ahead_waits_until_that_is_nearly_due` in `crates/tagline/tests/security/native.rs`.

**Cost.** After clocks were ahead, a user's read of several shards may wait for a node that has no replica of the shard which is furthest ahead, until the clocks or a job have taken its shards there.
