# A recovery could give a forgotten stream's space to a new one

This was found by reading, on 2027-01-09. If a recovery lost the last changes of the catalog, and no node remembered them, the next stream would have had the records that a forgotten one had left on other shards.
If that one had been deleted, the new stream would have refused every record. A new job would have found a forgotten one's state in the same way.

**Cause.** Spaces and job ids are counted in the catalog, and the counts went back with it.

**Fix.** From format 21 on, the first controller after a recovery of the control shard passes over 65,536 spaces and job ids. They count as deleted, so the shards free what is in them.

**Test.** `after_a_recovery_no_space_is_handed_out_that_a_lost_change_may_have_used`.
