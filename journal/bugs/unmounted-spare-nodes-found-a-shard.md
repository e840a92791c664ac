# Two spare nodes whose disks were not mounted founded a new shard, and its records went with their folders

**Fixed for good** when [clusters and disks came to be declared](../disk-identity.md). A shard now names its disks, and stops if others are mounted over most of them. The tests are in `crates/sim/tests/simulator/disk_ids.rs`. The rest of this page describes the time before that.

**How it showed.** Two nodes that hold no replica start on empty folders, and a shard is added on them and a third. The two acknowledge a record that the third lacks.
Both are then restarted on their real disks before the third has caught up, and the record is gone. A shard with one replica could also be moved to such a node, and then lost all its records.

**Cause.** An empty node [noted its loss](unmounted-disks-of-one-shard.md) only if the topology gave it a replica. A spare has none, so it passed for a new node.

**Fix.** Every empty node that the topology lists leaves the note (`controller/src/startup.rs`). A new node is not listed until it has opened its store, so it leaves none.
A spare keeps the note until it is given a replica and has caught up beside sound peers. Until then it neither makes up the majority of a new shard with another such node, nor takes over a shard's only replica.
In both cases `status` says to mount the disk or to vouch.

**Tests.** In `crates/sim/tests/simulator/doubtful_founders.rs`, `two_spare_nodes_whose_disks_are_not_mounted_lose_no_record` and `an_only_replica_does_not_move_to_a_spare_until_its_disk_is_mounted` fail without the fix.
The tests beside them show that vouching ends both waits, and that moves and heals of larger groups need no operator. The simulator has its own copy of the rule for the note,
so `an_empty_node_that_holds_no_replica_owns_up_to_its_loss_unless_it_is_new`, in `crates/controller/tests/startup.rs`, checks the real one.
On real processes, with ten nodes and one data shard, the added shard used to start on the two empty folders. It now waits, and starts once the disks are mounted or an operator vouches.

**Cost.** A spare whose disk was really replaced is doubted too. If two of a new shard's three founders are such nodes, or an only replica is moved to one, an operator must vouch.
Until then that move leaves the shard dependent on both nodes. In random runs, a wiped spare counts as harmed until its note is gone, so fewer other disks are harmed meanwhile.

## Disks that are mounted after their folders have caught up

**How it showed.** A folder that has caught up is its node's disk from then on, and the controller soon gives a spare a replica if any node has two. A shard moved to two such folders, which acknowledged a record
while the third replica was cut off. The old disks were then mounted over both. The shard went on from the third replica's log, as if nothing were lost.

No rule can refuse that record. Up to the acknowledgement, the nodes have the same folders and messages as if two disks had been replaced one after the other, and then the shard must serve.
But the loss can be noticed afterwards, and without an id for each folder.

**Fix.** A node that is not one of a shard's founders gets its vote only after it has caught up. So a voter that is not a founder, and whose log is empty, has lost its copy. A poll now counts such a voter as damaged
(`node/src/replica/rejoin/poll.rs`). If the damaged are a majority, the shard stops and `status` says so, as when two disks are wiped. Each emptied replica [stores a note of that](vouch-for-one-shard-costs-another-its-records.md#a-loss-that-only-the-peers-answers-show).
The operator can go back to the folders under the mount points, which loses nothing, or vouch, which keeps all that the third replica has.

There are two exceptions. A node whose process began on an empty folder, with a topology [that lists it](replacement-takes-itself-for-new.md), has either left the note or been given `--force-join`. And if the third replica answers as the leader of the highest term, it refills the other two.
A later term that it has missed is left to the [milestone](shard-rolled-back-whole.md), which is offered at the start of each term.

**Tests.** `a_shard_stops_if_two_disks_are_mounted_over_the_folders_that_it_has_moved_to`, `a_shard_stops_if_one_such_disk_is_mounted_and_the_other_folder_is_wiped` and
`vouching_for_a_disk_that_was_mounted_late_keeps_all_that_the_third_replica_has` fail without the fix. The tests beside them show the exceptions, and that disks which are mounted one at a time need no operator.

**Cost.** The shard stops even if the third replica has everything, since it cannot know that. The same goes for two backups from before the shard came to their nodes,
and for two nodes that were forced to join and restart before they have any entry.

**What remains.** In these cases the old disks still pass for a majority that was rolled back, which only a milestone notices, after about ten seconds. A disk that is listed in `/etc/fstab` is [protected](founders-on-empty-folders.md).

- One of the two nodes founded the shard (`known_issue_a_shard_stops_if_two_disks_are_mounted_over_the_folders_that_founded_it`). A founder's log is also empty if it has never had an entry. So the logs look the same when only
  one disk is lost, and then the shard must go on (`a_shard_goes_on_if_one_founder_is_rolled_back_and_another_has_never_had_an_entry`).
- One of the old disks has an earlier copy of the shard, or has been given part of the log by the time that the other is mounted.

An id for each node's folder in the catalog could cover both. That changes the format, and was not tried.
