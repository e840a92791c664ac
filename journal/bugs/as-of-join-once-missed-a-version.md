# An as-of join once gave an older version than expected

This is not explained, and has not been seen again.

**Found by** the independent test of jobs on 2027-01-08, in one of 67 random runs. With `AsOf::LogOrder`, an event got an older row, although the newer one had been acknowledged 0.1 s before the event was sent.
All workers and then a node had just been killed. Positions were not recorded.

**The likeliest cause,** by reading, is not in the join. A shard's new leader stamps above its predecessor's ceiling, which can be 2 s ahead of the clock. A version on that shard can then come after a later event on another shard
in the log's order, which is the order that the join follows. Reading the frontiers, the wait after a leap of the clocks, and the handover of waiting events showed no fault.

**What was tried.** Two runs on three nodes and three shards sent 8,711 such pairs, while the worker was killed and a node stopped or killed nine times. Every event got its version.
Those runs had no rescale or upgrade, and did not check that the two streams' partitions were on different shards.
