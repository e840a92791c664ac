# An empty node was refused after a restore of five replicas

An independent test of the fixes to recovery found it on 2027-01-09, with the case `empty-node-is-refused-after-a-restore-of-five-replicas`. A node with its usual options could not start on an empty directory.

**Cause.** [An earlier fix](restore-turns-five-replicas-into-three.md) founded the new cluster with five replicas, although the old one had been founded with three. An empty founder's options must match the founding.

**Fix.** Such a cluster is founded with three again, and keeps the setting that gives it five.

**Test.** The case itself.
