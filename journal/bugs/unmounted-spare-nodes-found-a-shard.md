# Two spare nodes whose disks were not mounted founded a new shard, and its records went with their folders

**How it showed.** Two nodes that hold no replica start on empty folders, and a shard is added on them and a third. The two acknowledge a record that the third lacks.
Both are then restarted on their real disks before the third has caught up, and the record is gone. A shard with one replica could also be moved to such a node, and then lost all its records.

**Cause.** An empty node [noted its loss](unmounted-disks-of-one-shard.md) only if the topology gave it a replica. A spare has none, so it passed for a new node.

**Fix.** Every empty node that the topology lists leaves the note (`control/src/startup.rs`). A new node is not listed until it has opened its store, so it leaves none.
A spare keeps the note until it is given a replica and has caught up beside sound peers. Until then it neither makes up the majority of a new shard with another such node, nor takes over a shard's only replica.
In both cases `status` says to mount the disk or to vouch.

**Tests.** In `crates/sim/tests/simulator/doubtful_founders.rs`, `two_spare_nodes_whose_disks_are_not_mounted_lose_no_record` and `an_only_replica_does_not_move_to_a_spare_until_its_disk_is_mounted` fail without the fix.
The tests beside them show that vouching ends both waits, and that moves and heals of larger groups need no operator. The simulator has its own copy of the rule for the note,
so `an_empty_node_that_holds_no_replica_owns_up_to_its_loss_unless_it_is_new`, in `crates/control/tests/startup.rs`, checks the real one.
On real processes, with ten nodes and one data shard, the added shard used to start on the two empty folders. It now waits, and starts once the disks are mounted or an operator vouches.

**Cost.** A spare whose disk was really replaced is doubted too. If two of a new shard's three founders are such nodes, or an only replica is moved to one, an operator must vouch.
Until then that move leaves the shard dependent on both nodes. In random runs, a wiped spare counts as harmed until its note is gone, so fewer other disks are harmed meanwhile.

**What remains.** A folder that has caught up is its node's disk from then on, whether the node was a spare or not, and the controller soon gives a spare a replica if any node has two. If two such folders come to hold the same shard, to mount the old disks over both is to roll back a majority
(`known_issue_two_disks_that_are_mounted_over_folders_that_have_caught_up_lose_no_record`). A disk that is listed in `/etc/fstab` is [protected](founders-on-empty-folders.md). No rule can refuse those records:

1. The disks of A and B are replaced, one after the other, and each catches up. C is cut off. Only a minority is away, so A and B must acknowledge records.
2. The same happens, but the old disks were only not mounted, and are mounted afterwards.

The nodes have the same folders and messages in both, up to the acknowledgement. The records are still in the folders under the mount points.
What could be done is to notice the second run afterwards, and stop the shard. The catalog would have to know an id for each node's folder, which changes the format. That was not tried.
