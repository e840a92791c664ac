# Deleting other topics starved compaction

**Found by** the independent test of Kafka clients on 2027-01-08. Its case is `deleting-other-topics-starves-compaction`.

**How it showed.** Up to 180 of 600 partitions grew to over 20 times their live size.

**Cause.** Each deletion raises every shard's policy version, and the cleaner used one catalog for a whole round, so its copies were refused as stale.

**Fix.** The cleaner takes the newest catalog as it switches to a copy, and goes on if that would call for the same copy.

**Test.** The case, which CI runs.
