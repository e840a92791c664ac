# A recovery made a compacted topic unreadable for jobs

The independent test of backups and recovery on 2027-01-08 found it, with the case `recovery-makes-a-compacted-topic-unreadable-for-jobs`. After a lossy recovery of a compacted partition's former shard, consumers read all 200 keys from the new shard. A new job got none and stopped, or skipped some without an error.

**Cause.** The former shard made a gap of all the offsets whose slices it had lost, although the new shard's survivors still had records at those offsets.

**Fix.** From format 21 on, each survey says how far a replica has compacted the partitions that moved to it, and the gap begins only there. No reader needed a change.

**Test.** `offsets_that_a_later_home_has_survivors_for_become_no_gap`.
