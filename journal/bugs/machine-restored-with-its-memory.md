# A virtual machine that is restored with its memory is not noticed

**This is open.** `known_issue_a_machine_that_is_restored_with_its_memory_is_not_noticed` shows a lost record.

**Why no rule among the nodes can fix it.** Take replicas A, B and C, with C cut off, and a snapshot of B.

1. B is paused at the moment of the snapshot. A dies, B is resumed, and C can be reached again.
2. B runs on, and acknowledges a record with A. A dies, B is restored from the snapshot, and C can be reached again.

B and C have the same memory, disks and messages in both. In the first, only a minority is lost, so they must elect a leader. So they do in the second too, and the record is gone.
Treating every long pause as a restart would stop the first case until A is back, and would still trust a clock that the snapshot may restore too. Only the hypervisor knows the difference.

**What could be done.** A peer that has heard from B since the snapshot could tell it so when they connect again. That would shorten the time in which A's death loses records, and is not built.

**What to do instead.** Restore only a machine's disk, or kill the node's process before the restored machine has a network. A new process polls its peers like any other.
