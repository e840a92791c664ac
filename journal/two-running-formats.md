# A build runs only the last two formats

**Decision.** A build opens the data and backups of every release, and runs a cluster only in its own format and the one before. Releases have numbers, from 0.1.0 to 0.5.0.

## The problem

Release 0.5.0 had 38 branches on format 21, in 27 files. Until `upgrade finish` it kept the faults of format 20 on purpose, and each further format would have added its own.

## What was done

`LOWEST_RUNNING_FORMAT` is a constant of its own. The wire version had served as that floor, but must stay 19, or the upgrade from 0.5.0 could not roll.
A node raises its stored format to the floor as it starts, so the branches outside the shard's rules could go, with the gate on annexes. Those inside stay, since an old Raft log must be applied by its own rules.

## The mistake that had to be harmless

Someone will restart one node of a running 0.4.0 cluster with this build. Its first envelope would name format 21, and every old peer would exit for good.

| option | result |
| --- | --- |
| Only say in the manual not to do that. | One restart would stop the cluster, with no way back. |
| Raise the wire version. | It keeps 0.4.0 away, but 0.5.0 too. |
| **Ask before starting.** | Chosen. A starting node already asks its peers for their topology. If a running one has a format below the floor, the node exits with its folder unchanged. Commands and workers refuse likewise. |

A cluster of 0.5.0 that has not finished its own upgrade looks just like one of 0.4.0, and is refused too. The message names both ways on.
The case is `node-refuses-to-run-beside-an-older-release`.

## What still looks at earlier formats

Old data keeps its meaning: a rescale that began without watermarks, a job without a recorded wiring, and SQL's earlier plans. Those are facts in the data, and not checks of the cluster's format.

## Cost

From 0.4.0, an upgrade takes a full stop or two rolling steps.
