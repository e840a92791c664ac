# A record is lost with the majority of disks that had it

*Vouching has been replaced by [`tagline recover`](../recovery.md), whose page names the present tests. Its plan warns of this loss.*

**How it shows.** Two replicas of three acknowledge a record while the third lags, and both of their disks are then destroyed or wiped. The shard
[stops and says so](unmounted-disks-of-one-shard.md). After `tagline node vouch` it goes on from the disk that is left, without the record.

**Why it has no fix.** No copy is left. To have one, every replica would have to sync a record before it is acknowledged. Then one slow or dead node would stop the shard,
and the loss of all three would still lose it. Five replicas survive the loss of two, and a backup brings back what it holds.

Disks that report a sync which they have not made, on a majority at one power cut, are the same loss. It is noticed only as far as a [rollback](shard-rolled-back-whole.md) is.

**Test.** `known_issue_a_record_is_lost_with_the_majority_of_disks_that_had_it` in `crates/sim/tests/simulator/majorities.rs`.
