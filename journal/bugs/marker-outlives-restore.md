# A worker that ran through a restore committed charges for clicks that the restore had undone

**How it showed.** In `marker-outlives-restore`, all disks are copied under load, the nodes die some milliseconds later, and they are restored from the copies.
Some charges were then for clicks that the log did not have.

**Cause.** The restored shard accepts a task's first marker since the backup, because it has all the earlier ones. It cannot see that the marker's input is gone.
The worker guarded against that only for a task that had been quiet for two seconds.

**Fix.** The shard decides. A replica that becomes the leader without having seen its shard at work since its process started marks its first proposal as a
*cold start* (`node/src/replica/rejoin/cold_start.rs`). The first leader after a restore is always such a one, and the leader after an ordinary failover is not. From then on the
shard refuses new markers from the instances that it had. Those tasks drop all that they have in memory, fence again and read their state from the log. This also
covers input that a task had received and not yet processed. Other writers are not affected. The rule of two seconds is gone.

**Tests.** `nor_is_that_of_a_task_that_was_busy_until_the_backup` and
`tasks_keep_their_state_while_nodes_restart_in_turn_and_read_it_again_once_all_have_together`, in `crates/sim/tests/simulator/restores.rs`. `random_restores.rs` beside it
restores all nodes at random moments, with frozen workers, standbys, takeovers and moves to new shards.

**Cost.** After all of a shard's replicas have restarted together, as after a power cut or any restart of an unreplicated shard, its tasks read their state again.
So do they, now and then, if a replica is elected just after its own start. An append takes one more byte, and entries and checkpoints have a new format.
