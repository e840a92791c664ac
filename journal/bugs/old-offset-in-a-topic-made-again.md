# A group was given its offset in a deleted topic for the new topic of that name

**How it showed.** In the case `old-offset-in-a-topic-made-again`, the link between the controller and a group's coordinator is down. A topic was deleted and made again,
and both were confirmed. `OffsetFetch` then gave the offset that the group had committed in the old topic, at the first try. A consumer that starts there skips the new
topic's first records. Likewise, `ListOffsets` at such a node gave 0 as the end of a topic that had records.

**Cause.** A deletion is confirmed once [the topic's shards](writes-go-to-the-deleted-topic.md) have retired it. A coordinator went by its node's copy of the catalog alone, which can be
half a second older, or more until a dead link is noticed. And a retired partition was described as an empty one.

**Fix.** Before it answers `OffsetFetch` or saves an `OffsetCommit`, a coordinator makes sure that no deletion of the topic has been confirmed (`kafka/src/api/deleted_topic_check.rs`). If it cannot, it answers
`COORDINATOR_LOAD_IN_PROGRESS`. `ListOffsets` and `OffsetForLeaderEpoch` answer `NOT_LEADER_OR_FOLLOWER` for a retired partition. Clients retry both errors.

A confirmed deletion is known to every shard of the topic, and to the control shard, so the word of any one of them is enough. The coordinator asks its own shard if that has a partition of the topic, and otherwise another.
If that one is silent, it asks all the others and the control shard. From the control shard it learns where the catalog's log ends, and then waits until its node has read that far.

At first only `OffsetFetch` was checked, at the shard of the topic's first partition, and it was answered unchecked if that was silent for a second. A commit for the new topic was saved under the old one,
was acknowledged, and was gone once the node had caught up.

**Tests.** `no_offsets_of_a_deleted_topic_are_given_for_its_successor` and `a_coordinator_with_an_old_catalog_saves_no_commit_under_the_deleted_topic`, which was an expected failure, are in `tagline/tests/kafka/deletions.rs`.
Beside the check, `a_deleted_topic_never_passes_whichever_shards_are_silent` and `a_live_topic_is_doubted_only_if_all_its_shards_and_the_control_shard_are_silent` cover silent shards without I/O.

Two scenes were also run by hand, on five nodes and with a topic of one partition. In the first, its shard retired the topic, and then three nodes were paused. Before the fix the coordinator gave the old offset and took commits, and now it refuses both.
In the second, the topic was alive, and two nodes were paused so that only its shard lost its leader. Every fetch and commit succeeded.

**Cost.** A commit waits for one more question to a shard, which is a round of Raft, and so does `OffsetFetch`. This was not timed under load.
While that shard has no leader, one request of a connection waits for a second, or two if further shards are silent, and those shards are then passed over for three seconds.
If the control shard and all the shards of a topic are silent together, commits for that topic are refused, though not those for other topics. So is a whole `OffsetFetch` that would give an offset in it.
A commit is also refused if its coordinator's own shard takes over three seconds to answer and no other shard answers in its place. No format changed.

To make a deletion wait for every shard that keeps groups would have spared the other shards these questions. But no stream could then be deleted while any of those is down.

**A topic that was made again too soon.** The controller held back only its *answer* to the making of a topic whose predecessor some shard had yet to retire. The topic itself was in the catalog, where clients could find and use it,
while that shard still told a coordinator with an old catalog that the old one was alive. By reading, a commit or a write could then go to the old topic. The controller now makes no stream of that name until every shard has retired the last.
`a_name_is_not_given_out_again_while_a_shard_has_yet_to_retire_its_deleted_stream` in `controller/tests/controller/policies.rs` failed before. The cost is that a request which fails for this reason must be made again. No format changed.

**What was left as it is.** By reading, a fetch by name at a leader that has yet to hear of the deletion gets `OFFSET_OUT_OF_RANGE`. That is also what sends a consumer of the old topic back to the start.
