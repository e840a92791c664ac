# On a starved machine, a very wide fetch cost the leader its lead every time

**How it showed.** `a_fetch_may_name_more_partitions_than_the_log_takes_in_one_question` got `NOT_LEADER_OR_FOLLOWER` for a whole minute, in an unoptimised build on a crowded machine.
It does the same in an ordinary build, if the cluster shares one core with twenty busy loops. The nodes' logs then show an election every few seconds.

**Cause.** The door splits a fetch into questions of 10,000 tags, but sent all of them at once. Twelve fit in one proposal, whose queries the leader answers together.
That evidently held it up for longer than its followers wait, though the step itself was not timed.

**Fix.** A shard is asked one question at a time. Different shards are still asked at once (`ask_in_lots` in `kafka/src/partitions/mod.rs`).
ListOffsets and OffsetForLeaderEpoch sent their questions all at once too, and now go the same way.

**Test.** The same test, unchanged. On such a core it failed in two of three runs before the fix, and the lead was lost 9, 9 and 11 times. After the fix it passed in five of five.
In the three of those in which it was counted, the lead was lost 0, 0 and 2 times.
`shards_are_asked_side_by_side_but_none_has_two_questions_at_once` is deterministic, and fails if the questions are sent together.

**Cost.** Such a request takes one more round of the log for every further 10,000 partitions that it names on one shard.

**Many clients at once.** Their questions still shared proposals, about twenty to each. An entry now takes no more operations once its queries name 10,000 tags, and at most eight entries are in flight.
`many_wide_questions_are_not_answered_in_one_flush`, in `crates/server/tests/cluster/many_subscriptions.rs`, checks that.

**What remains.** A machine that is slow enough can still lose a lead over a few questions.
