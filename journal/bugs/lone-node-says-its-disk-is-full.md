# A restarted node that has heard no peer says that its disk is full

**This is open.** It breaks O18 and O19 of [the promises](../../audit/PROMISES.md). It loses nothing by itself, but an operator who follows the advice deletes records for no reason.

**How it showed.** In [the twelfth round](../audit.md#the-twelfth-round) of the audit, a node was restarted while cut off from its peers, on a disk with 120 GB free. For as long as that lasted, `status` said
"node 2's disk is full, so producers are refused: shorten retention, or let stopped jobs read their input". The first node to return after a power cut says the same.

**Cause.** A node [leaves its folder unchanged](foreign-folder.md) until a peer has confirmed its cluster, so the first cut of that opening waits. `Store::is_stuck` takes a missing first cut for one that
the disk has refused, `space` is then `Critical`, and `disk_full` in the node's status follows from that.

**A fix to try.** While the store is read-only, report the folder's own free space.

**Test.** The case `lone-node-says-its-disk-is-full`.
