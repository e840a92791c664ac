# A shard that was down kept other transactions from timing out

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** With 1,000 transactions on a shard that was down, one on a healthy shard with a timeout of 3 s was still open after 20 s.

**Cause.** The sweep worked on 64 transactions at a time, and each that touched the shard held its place for 3 s.

**Fix.** The sweep starts on all that are overdue. Only the copying of pieces is limited, to 32 for each shard. A list of overdue transactions that is too long begins with those that have yet to be aborted.

**Tests.** The case, and `the_pieces_for_one_shard_are_limited_and_keep_no_other_shard_waiting`.
