# A node with a new disk waited for ever beside two whole peers

**How it showed.** In `new-disk-beside-drained-nodes`, two of five nodes are drained and off. In `new-disk-in-the-last-founder`, the other founders have been replaced, so the node's `--create` names nobody who is left.

**Cause.** An empty node waited for most of all listed nodes, and asked only the addresses on its command line and those that their answers named.

**Fix.** Each shard now [guards itself](unmounted-disks-of-one-shard.md) against lost disks, so the start has only to find the right cluster. Most of one shard's other replicas are enough for that, if they are at least two.
A node that calls a peer gives its own address, and a peer that waits on an empty folder asks its latest callers too.

**Tests.** `a_new_disk_rejoins_beside_its_shards_other_replicas_although_drained_nodes_are_off`, and `a_new_disk_finds_its_cluster_through_the_peers_that_call_it`.

**Cost.** A new node whose `--join` addresses are all silent fails after three seconds instead of at once.

**What remains.** Nobody calls a node that holds no replica, so that one needs a living node on its command line.
