# `tagline up` never got ready, and started no workers, if a full follower had been left behind

**How it showed.** The audit's `test_a_job_whose_own_output_fills_the_disks_goes_on_once_that_is_let_go` failed now and then. A job fills the disks, and the cluster
is killed and resumed. `up` then waited for good, with all nodes up and every shard led.

**Cause.** `up` starts its workers once every replica is in sync. A follower without room is [left behind](follower-ignores-its-quota.md) on purpose, and catches up only when a trim has made room.
In the test that happens if one follower's disk passes the mark a few commits before the others do. If unread input fills the disks, only the workers can make that room, and they were not started.

**Fix.** `up` does not wait for a replica on a node whose disk is full, as it already did not for one on a node that is down. Every shard must still have a leader.

**Test.** `a_replica_that_is_behind_is_waited_for_unless_its_disk_is_full`, in `commands/up/mod.rs`. The audit's test is unchanged.

**Cost.** On full disks, `ready` no longer means that every replica is in sync. `status` and `tagline wait` still say so.
