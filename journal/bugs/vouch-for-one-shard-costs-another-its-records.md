# A vouch for one shard cost another its records

*Vouching has been replaced by [`tagline recover`](../recovery.md), whose page names the present tests. Its plan names each shard's loss, also after a restart.*

**How it showed.** It was found by reading, and then shown on five real nodes. Node 5 was paused while records were written. The others were killed, and nodes 1 and 2 came back on empty folders. Node 3 was slow to start.
`status` said that the shard on nodes 5, 1 and 2 had stopped, and advised `tagline node vouch 1`. After that command, the shard on nodes 3, 5 and 1 went on without its 105 acknowledged records.
It had lost only one disk, and node 3 came back with its own a few seconds later. Nothing warned of the loss afterwards.

**Cause.** A vouch acts on all of a node's replicas. For a stranded one it accepts a loss that has happened. For one that waits for a peer it says that the disk is current, which the node knew to be false.

**Fix.** If the node knows that its disk is not current, the command waits up to five seconds until no replica there that is leaderless, or has lost entries, lacks a peer's answer (`NodeStatus::endangered_by_vouch`).
Otherwise it changes nothing, and names the shard and the peer. `--force` goes ahead. The node knows if one of its replicas has a loss that is not made up for, or leads a shard that was rolled back.

The first fix looked only for a stranded replica, and [a review](../reviews/vouches.md) broke it. A replica is stranded only once its peers have answered. So an operator who took the advice,
but first restarted the nodes to back up their folders, still lost records. On five real nodes, 64 went that were on a sound disk. `status` also advises a vouch for a shard that was rolled back, which is not stranded.

The second fix checked in the command, which may then spend a second on peers that do not answer before it vouches. If the only complete copy fell silent meanwhile, a wiped replica stopped waiting for it and elected a laggard.
Now the node makes the check itself as it acts (`Inquiry::VouchIfSafe`). A replica that has lost entries is not excused by having a leader, since the peer that it waits for may be that leader.

**Tests.** They are in `crates/sim/tests/simulator/refused_vouches.rs`. The second and third fail with the first fix. The fourth and fifth fail if the node takes every vouch, as it did with the second. The scenes on real nodes rest on timing, so they were run by hand, before and after each fix.

**Cost.** An operator who has lost a disk and a whole node needs `--force`. A replica's status has one more field, `has_lost`, and there is one more inquiry. Both are part of format 18.

**What remains.** A node does not know that it was restored from a backup, unless it leads a shard that lacks its milestone. To vouch for it is still [a false word](one-replica-gone-and-another-crashed.md), which `status` and the command's help warn against.

A node also forgets at a restart that its shard was rolled back, since it stores no milestone and finds that it lacks one only as the leader. Until it leads that shard again, a vouch goes ahead,
and another shard gives up what its silent peer has (`known_issue_a_vouch_is_refused_after_a_restart_if_another_shard_was_rolled_back`). That is a case of the false word above, and no fix was tried.
The note below does not fit it as it is: it would say that the leader has lost entries which its sound peers lack too, so their answers would clear it.

## A loss that only the peers' answers show

**How it showed.** [Disks that were mounted late](unmounted-spare-nodes-found-a-shard.md) stopped a shard, and the nodes were restarted, with one of that shard's staying off. A vouch then went ahead without `--force`,
and another shard went on without an acknowledged record that its silent peer had.

**Cause.** The replica had concluded from a poll that it had lost its copy, and kept that only in memory.

**Fix.** It stores a note for that one shard (`Store::mark_shard_as_lost`), and after a restart it stands as a wiped replica does. The note goes when the replica has caught up, or an operator's vouch is taken.
It is on the old disk, so the folders under the mount points have none, and one of them is enough to start the shard again.

**Tests.** `a_vouch_is_refused_after_a_restart_if_late_mounts_had_stopped_another_shard` was the expected failure. `a_note_of_a_late_mount_does_not_stop_the_shard_once_one_of_the_folders_is_back` shows that the note outlasts a restart, and then goes. Both fail if the note is not written.
The fix was not run on real processes. [A review](../reviews/last-fixes.md) did not break it.

**Cost.** The store has one more kind of frame, `NoteLoss`, which is part of format 18. After a restart, such a replica takes a *forced* vouch while a silent founder has the only copy, as a wiped one does. It used to refuse that.
A power cut in the moment before the note is synced still loses it.
