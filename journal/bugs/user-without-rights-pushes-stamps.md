# A user with no rights could push a shard's stamps an hour ahead

**Cause.** A reader of several shards asks the quiet ones to advance their stamps, and any user was allowed to. No harm was seen to follow.

**Fix.** A user who may read nothing is refused (`security/src/authorizer.rs`). A reader keeps the right, up to an hour ahead, since it could otherwise wait for ever for a quiet shard whose clock is behind another's. Stamps only order records: retention, watermarks and searches by time go by other clocks.

**Test.** `a_user_who_may_read_nothing_cannot_push_stamps_ahead`, in the same file.

**What stays open.** A node cannot tell whether another shard has really reached the stamp that a reader names. It would have to ask every shard, or stamps would have to be signed, and neither was tried.
A shorter horizon would only make honest readers wait. The expected failure is `known_issue_a_reader_can_push_stamps_ahead_of_every_shard`.

**Cost.** None.

**The argument was checked** by a separate review, and does not show that no fix exists. Nodes could tell each other their highest stamp, and refuse a push beyond the highest that they have heard. The cap must have no slack, or a reader raises it step by step.
An honest reader of a quiet shard would then wait for that news, on the path of every job's latency, and for ever across a cut between two nodes. It was not built, since a push has no known harm.

Since adjustments are judged by their positions, a push is [no longer harmless](../reviews/staged-indexes-and-refund-order.md): by reading, it lets timing decide a refund that is too large.
