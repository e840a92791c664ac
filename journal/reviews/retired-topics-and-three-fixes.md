# An independent review of the check for retired topics, and of three other fixes

All of it was done by reading, unless a test is named. No fix was undone.

## Findings

| Finding | Outcome |
| --- | --- |
| Two shards that lost their leaders at different times could take turns at [holding up a connection's commits](../bugs/checked-commits-hold-up-heartbeats.md), and so its heartbeats, for as long as both were down. | Fixed. `two_silent_shards_do_not_take_turns_at_holding_up_a_connection` failed before. |
| While a topic's first partition has no leader, every `OffsetFetch` for that topic takes a second, and those of one connection add up. | Kept, and recorded as [a cost](../bugs/old-offset-in-a-topic-made-again.md). To leave a silent shard alone for a while would give more answers unchecked. |
| `no_offsets_of_a_deleted_topic_are_given_for_its_successor` asked each node once, and would have failed at one that had yet to hear that the topic was made. | It now asks again after an error that a client would retry. Any offset still fails it at once. |

## Offsets in a deleted topic

| Part | Verdict |
| --- | --- |
| A live partition that passes for a retired one | None can. A trim point never passes the last slice, every slice has a record, and the last one's mark outlives trims and travels with a move. |
| Moved partitions | Sound. A deletion waits for the anchor, every later home and the target of a move, so an old catalog leads to a shard that knows. |
| Long-deleted topics | Sound. Names are looked up in the catalog, so only a topic that it still has is asked about. |
| Thousands of partitions | Sound. One tag is asked about for each topic, and all shards at once. A request for all offsets makes one more pass over them under the coordinator's lock. |
| Lag tools | A request for all of a group's offsets fails as a whole while one of its topics is retired and still in the catalog. A consumer names its topics, so others do not hinder it. |
| Secured clusters | Sound. The node asks in its own name, after the group's rights are checked, and only about topics that the user may see. |
| Errors that would reset a consumer | None. The code is set on the answer and on each partition, so version 1 shows it too. Both codes could be returned before. |
| The two new tests | A slow shard or a loading coordinator gives the same errors as the fix, so the first can pass by chance without it. That cannot fail CI. The expected failure panics with its message only once the commit is saved. |

## The other fixes

| Fix | Verdict |
| --- | --- |
| Resets by kafka-python | Sound, and its test rests on no timing. A kafka-python consumer outside a group that has asked for offsets on the same connection also loses the epoch of a commit within the saved one's epoch. Such a commit is not checked against a restore. |
| The backward search for the offset that a trim ends at | Sound. It is bounded by the trim point and the trim's end, so a failure or a gap can only give too low an offset, which calls nothing expired that is kept. Only an administrator may ask it. |
| The order of late events | Sound. Events with equal digests have equal aggregates, so their order does not show. The test for the end of time cannot overflow, and with the greatest lateness it is still met only by `Time::MAX`. |

## A second reading of the changed test

Someone who did not write it read the change to `no_offsets_of_a_deleted_topic_are_given_for_its_successor`. The old test was wrong to expect that every node knows of a topic at once.
The new one is as strict: any offset fails it, and each node must still come to answer `NOT_LEADER_OR_FOLLOWER`.
