# A restore put three of five replicas on one rack

An independent test of the fixes to recovery found it on 2027-01-09, with the case `restore-puts-three-of-five-replicas-on-one-rack`. The loss of that rack stopped every shard.

**Cause.** [An earlier fix](restore-turns-five-replicas-into-three.md) kept five replicas whenever there were five nodes.

**Fix.** It keeps them only on racks on which `tagline settings` would allow five.

**Test.** `a_restored_cluster_has_fewer_replicas_than_the_old_one_only_for_lack_of_nodes`, and the case itself.
