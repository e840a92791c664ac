# A restarted node that had heard no peer said that its disk was full

This broke O18 and O19 of [the promises](../../audit/PROMISES.md). It lost nothing by itself, but an operator who followed the advice would have deleted records for no reason.

**How it showed.** In [the twelfth round](../audit.md#the-twelfth-round) of the audit, a node was restarted while cut off from its peers, on a disk with 120 GB free. For as long as that lasted, `status` said
"node 2's disk is full, so producers are refused: shorten retention, or let stopped jobs read their input". The first node to return after a power cut said the same.

**Cause.** A node [leaves its folder unchanged](foreign-folder.md) until a peer has confirmed its cluster, so the first cut of that opening waits. `Store::is_stuck` takes a missing first cut for one that
the disk has refused, `space` is then `Critical`, and `disk_full` in the node's status followed from that.

**Fix.** While the store is read-only, the status goes by the folder's own free space.

**Test.** The case `lone-node-says-its-disk-is-full`, which CI runs.

**Cost.** None.
