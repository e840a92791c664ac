# A leader with an old catalog sent a new topic's consumer to the end

**Found by** an independent test of suspected bugs, by a model that had not written the code. Its case is `stale-leader-sends-a-new-topics-consumer-to-the-end`.

**How it showed.** After a topic was made again, a fetch at offset 1 got `OFFSET_OUT_OF_RANGE`, and the consumer skipped a record.

**Cause.** The fetch took the deleted topic's partition for an empty one.

**Fix.** A retired partition has no end, so the fetch gets `NOT_LEADER_OR_FOLLOWER` and is retried.

**Test.** Only the case shows it.
