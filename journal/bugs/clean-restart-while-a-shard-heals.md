# A clean restart stopped a shard whose dead replica was being replaced

**How it showed.** In `clean-restart-while-a-shard-heals`, one node is dead, and another is restarted with SIGTERM just as the rebuilding begins. It waited for the dead one for ever.

**Cause.** Any change of members voided the record of a [clean stop](../clean-stops.md), even the adding of a learner. Nor was a record made in the group of four that a move passed through.

**Fix.** The record depends on one thing: that nothing is decided without two of the same three replicas. That holds with a learner, and in a [joint group](rack-lost-while-a-replica-moves.md).
So only the entry that ends the joint group voids it now. A replica that is asked to stop while its group is joint first sees the change through, and then leaves its record with the new group.

**Tests.** `a_replica_restarts_cleanly_at_any_moment_while_a_dead_one_is_replaced`, in `crates/sim/tests/simulator/membership_changes.rs`, and `a_change_of_voters_while_it_is_stopped_voids_the_record`.

**Cost.** A stop in the middle of a move takes a few hundred milliseconds longer. The limit of a second is unchanged, and a replica whose group is still joint by then stops without a record.
