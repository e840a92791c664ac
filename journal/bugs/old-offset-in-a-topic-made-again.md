# A group was given its offset in a deleted topic for the new topic of that name

**How it showed.** In the case `old-offset-in-a-topic-made-again`, the link between the controller and a group's coordinator is down. A topic was deleted and made again,
and both were confirmed. `OffsetFetch` then gave the offset that the group had committed in the old topic, at the first try. A consumer that starts there skips the new
topic's first records. Likewise, `ListOffsets` at such a node gave 0 as the end of a topic that had records.

**Cause.** A deletion is confirmed once [the topic's shards](writes-go-to-the-deleted-topic.md) have retired it. A coordinator went by its node's copy of the catalog alone, which can be
half a second older, or more until a dead link is noticed. And a retired partition was described as an empty one.

**Fix.** Before it answers `OffsetFetch`, a coordinator asks the shard of each topic's first partition whether that has been retired. If so, it answers `COORDINATOR_LOAD_IN_PROGRESS` until its catalog
has caught up. `ListOffsets` and `OffsetForLeaderEpoch` answer `NOT_LEADER_OR_FOLLOWER` for a retired partition. Clients retry both errors.

**Test.** `no_offsets_of_a_deleted_topic_are_given_for_its_successor` in `tagline/tests/kafka/deletions.rs`.

**Cost.** `OffsetFetch` takes one more question to each of those shards, and up to a second more while one of them has no leader.
Every request pays that second, and a connection's requests are served in turn. So during such an outage a client that asks for one partition or one group at a time takes a second for each,
and one that sends more than one such request a second, without waiting for answers, holds up its own heartbeats. This was found by reading, and not timed.

**What remains.** All of it needs a node that has yet to hear of the deletion.

- Its coordinator saves a commit for the new topic under the old one. The commit is acknowledged, and is gone once the node has caught up. A consumer fetches its offsets before it commits, so this takes a tool that only
  commits, or a change of coordinator in between. The expected failure is `known_issue_a_coordinator_with_an_old_catalog_saves_a_commit_under_the_deleted_topic`. The same check would make every commit wait for its partitions' leaders.
- If the old topic's shard is silent for a second, the coordinator answers unchecked. A refusal would keep a group from all its topics while one shard is down.
- By reading, a fetch by name at such a leader gets `OFFSET_OUT_OF_RANGE`. That is also what sends a consumer of the old topic back to the start, so it was left.

The first two would go if a deletion also waited for every shard that keeps groups, and a coordinator's journal took no record from an older catalog. Then no stream could be deleted while any of those shards is down or full.
