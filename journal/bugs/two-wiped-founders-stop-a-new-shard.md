# A shard that was added on two nodes that were still making up for lost disks did not start

**Fixed for good** when [clusters and disks came to be declared](../disk-identity.md). A shard is now created on named disks, so no founder is in doubt. The tests are in `crates/sim/tests/simulator/disk_ids.rs`. The rest of this page describes the time before that.

**How it showed.** Two nodes that share no shard are wiped. Before they have caught up, a shard is added on them and a third. Their old shards heal, but the new one has no leader until an operator vouches.
Had it been added after they had caught up, it would have started. No record is lost.

**Cause.** While a folder has its [note of a loss](unmounted-disks-of-one-shard.md), every replica that is made in it starts out as having lost anything. Two such replicas of three stop their shard.
The note goes only when no replica has a loss, so the new shard kept both notes in place.

**Fix.** The lost disk had nothing of a shard that is [younger than the process](a-new-shard-outlives-a-node.md). So a node drops its doubt about such shards once it has older replicas, and all of those have caught up
(`log/src/node/loss_note.rs`). They then stand as if they had been added at that moment. A first attempt did this only for founders in their first life, and failed the test:
a node gives that up when its peers name its previous process, which they do just after it has started.

**Test.** `a_shard_starts_once_two_wiped_founders_have_caught_up`, in `crates/sim/tests/simulator/doubtful_founders.rs`.

**Cost.** Such a shard is now as exposed as any other to [old disks that are mounted over folders that have caught up](unmounted-spare-nodes-found-a-shard.md).

**What remains.** An operator must still vouch in two cases. Two founders that have no older replica [wait on purpose](unmounted-spare-nodes-found-a-shard.md). And a founder that restarts before it has caught up, or had yet to
read the catalog when the shard was added, cannot tell that the shard is younger than its folder (`known_issue_a_shard_starts_although_two_wiped_founders_restart_before_they_have_caught_up`).
The note could record the first young shard, to cover the restart. That changes the format, and was not tried.
