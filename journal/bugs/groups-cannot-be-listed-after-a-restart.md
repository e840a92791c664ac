# A node never started the group coordinator of a shard that its catalog did not have yet

**How it showed.** In `groups-cannot-be-listed-after-a-restart`, a shard was added and the node restarted. ListGroups then failed for as long as no shard changed its leader.

**Cause.** A node chose which coordinators to run only when its leads changed, by the catalog of that moment. That could be [one that it was still replaying](restarted-node-denies-a-topic.md).

**Fix.** Those catalogs are no longer shown. The node also chooses again whenever its catalog changes, since it can lead a new shard before it has read of it.

**Test.** `a_shard_that_is_led_before_the_catalog_has_it_gets_a_coordinator` in `kafka/src/groups/driver.rs`.

**Cost.** None.
