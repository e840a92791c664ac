# A consumer skipped records after a restore, if it woke before a controller had started

**How it showed.** In `consumer-skips-after-restore-without-controller`, a cluster's first backup is restored, and three of its five nodes are started. A data shard takes 150 records
while the control shard waits for the other two. librdkafka 2.16 went on from its old offset and missed 100 of them, with no error, in three tries of three.

**Cause.** Consumers were [made to check](consumer-skips-after-restore.md) only once the catalog showed that a second process had been the controller. A backup from the first controller's time
shows one, until a new controller has written to it. Shards do not wait for that, and the door routes by the saved catalog meanwhile.

**Fix.** A node that has started on a folder that was not empty makes consumers check, whatever its catalog says (`api/fetch/session.rs`).

**Tests.** `a_node_that_has_restarted_makes_consumers_check_although_the_controller_is_the_first` in `crates/tagline/tests/kafka/leaders.rs` failed before the fix. The case holds now.

**Cost.** The wait on a new connection, of up to two seconds for most clients, now also begins at a node's first restart. Before, it began only at the first change of controller.
