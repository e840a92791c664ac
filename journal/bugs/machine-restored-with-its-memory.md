# A virtual machine that was restored with its memory was not noticed

**How it showed.** A restored process has forgotten votes and acknowledgements, but has not restarted, so it did not poll its peers. A restored follower helped to elect a
replica that lacked records as soon as its leader died. A restored leader wrote new entries with the terms and indexes of those that it had forgotten.

**Fix.** Each message between replicas carries a count, and echoes the highest count that its sender has heard from the receiver (`node/src/replica/links/vm_rollback.rs`). A replica raises its count
at most ten times a second, and only after the peer has echoed it. So a restored replica cannot catch up with the counts that it has forgotten, and no clock is trusted.

- A peer keeps the counts of the sender's last 64 lives. At first it kept only the present one's, and so missed a second restore from the same snapshot.
- Pages of a copy and snapshots travel on another connection, and their counts are not heeded. At first they were, so a slow live connection lost all its messages during a copy.
- A peer ignores messages whose count is more than one behind, and answers them with its echo.
- A node that gets an echo of a count which it has not sent takes all its replicas out of Raft, and polls as after a restart.
- A replica that has uncommitted entries from a term that it led drops them, since Raft would take them for the forgotten ones. If none of that term has committed, it is copied anew.

**A second sign.** Counts need a peer that heard the undone time. But a restore also takes the monotonic clock back, unless the hypervisor moves it on, and every peer has run on meanwhile.
So from format 23 each message says for how long its sender has run, and a replica that finds a peer over 2 s and a tenth ahead of its own clock does the same as above (`node/src/replica/links/peer_pace.rs`).
The bound comes from an echo, so a delayed message or a paused process cannot raise it. A machine that is suspended with its clock does, which is why a leader now drops its entries where it used to be copied anew.
Saving the counts on disk was considered instead. It would not help in the run below, where the only peer that heard them is dead.

**Tests.** `crates/sim/tests/simulator/vm_rollbacks.rs`, and the unit test in `node/src/replica/links/vm_rollback.rs`.

**Cost.** Each message between replicas grows by two to eight bytes, and by up to seven more from format 23. A machine whose clock stood still for over 2 s polls its peers as after a crash, so its shards stop if one of three replicas is down then. A message that is overtaken on the live route, as after a reconnection, by more than a tenth of a second can be dropped.

**What remains.** If the hypervisor moves the monotonic clock on, or every peer has restarted since the snapshot, only a peer that has heard the node for about 0.2 s of the undone time, or for two keepalives of an idle shard, can tell, and only until that peer restarts.
Without such a peer no rule among the nodes can help. Take replicas A, B and C, with C cut off, and a snapshot of B.

1. B is paused at the moment of the snapshot. A dies, B is resumed, and C can be reached again.
2. B runs on, and acknowledges a record with A. A dies, B is restored from the snapshot, and C can be reached again.

B and C have the same memory, disks and messages in both. In the first, only a minority is lost, so they must elect a leader. So they do in the second too, and the record is gone
(`known_issue_a_restored_machine_is_not_noticed_if_all_who_heard_it_since_are_gone`). For the same reason, C takes the entries of a restored leader.
Treating every long pause as a restart would stop the first case until A is back, and would still trust a clock that the snapshot may restore too. Only the hypervisor knows the difference.
Some tell their guests through a generation id. A node could watch that, where there is one. This was not tried.

The restored store also keeps its salt, so files of its two histories pass for sound if someone mixes them (`known_issue_a_machine_that_is_restored_with_its_memory_keeps_its_salt`).
That part could be fixed: the manifest could record a checksum of each closed file's contents. It changes the format, and was not tried.

**What to do instead.** Restore only a machine's disk, or reboot the restored machine before it has a network. It is not enough to kill the process, since its [crash notes](../crash-notes.md) were restored too.
