# A group missed partitions that were added during a failover

**Found by** an independent test of clients on 2027-01-09, by a model that had not written the code. Its case is `group-misses-partitions-added-during-a-failover`.

**How it showed.** A topic was given a partition just after its group's coordinator was killed. The group ignored that partition for five minutes, and librdkafka then started at its end.

**Cause.** A coordinator looked only for changes of the catalog since its own takeover. A rebalance that had begun was also lost with its coordinator, since only stable groups are saved.

**Fix.** A new coordinator compares what each group holds with the catalog, and rebalances it if they differ. So a group whose assignor leaves partitions out is rebalanced once at each takeover.

**Test.** `a_new_coordinator_rebalances_a_group_only_if_its_topic_was_resized` in `crates/kafka/src/groups/tests.rs`, and the case.
