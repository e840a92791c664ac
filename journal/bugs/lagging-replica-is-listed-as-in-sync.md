# `status` listed a hung or far-behind replica as in sync

**How it showed.** In `lagging-replica-is-listed-as-in-sync`, a follower whose disk hung stayed in `in_sync`. So did one that had not yet learned how far behind it was. An operator could take that for leave to stop another node.

**Cause.** `status` asked each replica only about itself.

**Fix.** A leader times how long each replica takes to acknowledge what is committed (`node/src/replica/write/follower_lag.rs`), and `status` leaves out those that take over two seconds.
A replica also says so itself once one of its writes has waited two seconds for the disk, or one of its node's reads two and a half. Its `/readyz` then fails, and `tagline_replica_in_sync` is 0.

**Test.** `a_follower_whose_disk_hangs_is_reported_until_it_has_caught_up` and `a_follower_whose_disk_hangs_does_not_take_itself_for_ready` in `sim/tests/simulator/lagging.rs`.

**Cost, and what remains.** A replica's status has two more fields. While a shard has no leader, its replicas are [compared with each other](status-calls-a-distant-cluster-down.md).
