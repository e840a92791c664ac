# Workers that ran through a restore waited for ever for a shard that the restore had undone

**How it showed.** In `workers-keep-shards-that-a-restore-undid`, a shard is added after a backup and billing's tasks are moved to it. After the restore, nothing was charged.

**Cause.** A client took only a topology with a higher version than its own. And a task whose home no longer exists gets no refusal, so nothing told it to start again.

**Fix.** A client that is kept waiting already asks nodes for the topology. It now also takes one that is no newer, if most replicas of that topology's control shard give it
and the two lineages conflict (`log/src/client/router.rs`). So nodes that are only behind are never believed. When a shard has gone from a worker's topology, all of its tasks and standbys start again, and the tasks ask for new claims.
So do they if a connection breaks while one waits for a shard that it has heard of only through a move.

A related fault was found by reading. A shard joins a shared tag in two steps, and a restore between them could leave it writing a tag whose anchor did not know of it, or
have the anchor admit a shard that does not exist. An unfinished join now begins again when a connection breaks.

**Tests.** `a_task_that_was_moved_to_a_shard_that_a_restore_undid_goes_on_at_its_old_home` in `crates/sim/tests/simulator/restores.rs`, and the unit tests of
`client/router.rs` and `client/writes.rs`.

**Cost.** A worker notices an undone shard only once the restored cluster has a controller.

A worker all of whose nodes were added after the backup [searches at earlier addresses](a-new-task-thread-finds-the-cluster.md) too.
