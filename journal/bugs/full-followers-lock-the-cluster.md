# Two full followers kept even a deletion from committing

**How it showed.** In the case `full-followers-lock-the-cluster`, two of four nodes had smaller disks. After one stream had filled them, it could not be deleted, although no process had failed.

**Cause.** Each small node followed a shard whose other two replicas had room, and took its entries to the last byte. The shards that needed one of the two for a majority, the control shard among them, could then commit nothing.

**Fix.** A follower that a shard can do without is [left behind](follower-ignores-its-quota.md) before its reserve is gone, which keeps that reserve for the shards that need the node.

**Test.** `followers_that_other_shards_have_filled_still_commit_a_trim` and `a_follower_that_was_left_behind_uses_its_reserve_once_commits_need_it`, in `crates/sim/tests/simulator/full_disks.rs`.

**Cost.** That of the fix above.
