# An as-of join once gave an older version than expected

The log's order explains it, and no fault was found in the join.

**Found by** the independent test of jobs on 2027-01-08, in one of 67 random runs. With `AsOf::LogOrder`, an event got an older row, although the newer one had been acknowledged 0.1 s before the event was sent.
All workers and then a node had just been killed. Positions were not recorded, so the cause of that very run cannot be proved.

**Cause.** A shard's new leader stamps above its predecessor's ceiling, which can be 2 s ahead of the clock. It must, since readers may have been promised that nothing earlier will come. A version on that shard
can then follow a later event on another shard in the log's total order, which is the order that the join promises.

**Test.** `only_just_after_a_failover_does_a_record_follow_a_later_one_of_another_shard` reproduces that with the same 0.1 s. It takes a reader in the total order, and showed in only the first pair after the restart.
That fits the 8,711 pairs on real processes that had all been in order. `simulate tables` checks each joined row against the records' positions, under faults and rescales, and 400 fresh seeds passed.
