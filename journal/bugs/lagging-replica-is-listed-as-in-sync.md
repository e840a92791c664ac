# `status` listed a hung or far-behind replica as in sync

**How it showed.** In `lagging-replica-is-listed-as-in-sync`, a follower whose disk hung stayed in `in_sync`. So did one that had not yet learned how far behind it was. An operator could take that for leave to stop another node.

**Cause.** `status` asked each replica only about itself.

**Fix.** A leader times how long each replica takes to acknowledge what is committed (`log/src/replica/follower_lag.rs`), and `status` leaves out those that take over two seconds.

**Test.** `a_follower_whose_disk_hangs_is_reported_until_it_has_caught_up` in `sim/tests/simulator/lagging.rs`.

**Cost, and what remains.** A replica's status has one more field. While a shard has no leader, each replica's own word stands. A node's own `/readyz` and `tagline_replica_in_sync` are still its own word, as `known_issue_a_follower_whose_disk_hangs_takes_itself_for_ready` shows.
