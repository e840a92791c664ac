# Busy transactions were refused their offsets

**Found by** a test of the system's limits.

**How it showed.** With 65 shards and one group of 5,000 offsets, all ten producers got `INVALID_COMMIT_OFFSET_SIZE` within a second.

**Cause.** A finished transaction's offsets stay pending for up to a second, and all that was sent counted as growth. So the limit on stored offsets also limited the offsets sent in a second.

**Fix.** A group may always have one transaction's offsets pending, or as much as it has committed. If its other transactions are in the way, the request gets a retriable error, and the group catches up before it answers.

**Tests.** The case, and `offsets_that_only_move_are_never_refused_for_good`.

**Cost.** On a full shard, pending offsets may take about as much memory again as the committed ones.
