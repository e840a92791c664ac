# An administrator could not finish a recovery in format 20

The independent test of operations on 2027-01-09 found `administrator-cannot-finish-a-recovery` by reading. Until `upgrade finish`, the last step of `recover` has a recovered shard admit other shards' tasks again. No user was allowed that command. It was not staged on real processes.

**Fix.** An administrator may send it while the cluster's format is below 21. From then on, the orders that such a user may give already do the same.

**Test.** `an_administrator_admits_guests_only_while_a_recovery_needs_that`.
