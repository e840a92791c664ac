# A restore turned five replicas into three

The independent test of the operator's commands on 2027-01-08 found it, with the case `restore-turns-five-replicas-into-three`. A cluster with five replicas was restored onto five nodes, and then stopped when two of them failed.

**Cause.** The restore chose three replicas whatever the backup had, and did not say so.

**Fix.** It keeps the backup's number if there are nodes enough. Otherwise it says how many replicas the shards had and have. Two nodes still give one replica, as in a new cluster, since a group of two stops when either fails.

**Test.** `a_restored_cluster_has_fewer_replicas_than_the_old_one_only_for_lack_of_nodes`, and the case itself.
