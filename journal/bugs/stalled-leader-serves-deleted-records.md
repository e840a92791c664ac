# A leader that had stalled could serve records that were deleted meanwhile

**Found by** reading `DeleteRecords`.

**Cause.** A node that does not lead the partition waited two seconds before it answered, in which the leader's cache was expected to learn of the new start. Nothing held the cache to that time.

**Fix.** The cache's knowledge of a start is now a lease of two seconds, counted from when it asked. After that, a fetch asks the shard before it serves a record. The deletion waits 2.1 s.
With only that, the test still failed in four runs of seven, since the node that took the deletion could be the new leader. So a leader waits too, in the first four seconds after it has taken over.

**Test.** `a_leader_that_has_stalled_does_not_serve_records_that_were_deleted_meanwhile`.

**Cost.** A leader that cannot commit for two seconds serves no cached records. While commits take over half a second, some fetches wait for one.

**After a move.** By reading, a deletion within two seconds of its partition's move did not wait for the lease of the former home's leader. Now a deletion in a partition that has ever moved always waits.
Waiting only for two leases after the move would spare later deletions 2.1 s, but each node would have to track when it learned of each move.
`a_deletion_after_a_move_waits_out_the_former_leaders_lease` checks the wait. The stale read itself was never reproduced.
