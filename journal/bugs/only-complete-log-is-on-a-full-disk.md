# No leader is elected while the only complete log is on a disk with no byte left

**How it showed.** Seed 41003364 of `simulate room` waits in vain for the cluster to recover, at `414251b`. No record is lost.

**Cause.** Nodes 1 and 3 have applied the log up to entry 220, and node 2 is still copying, at entry 177. Node 1's disk then has no byte left, and node 3 is wiped. After that, no replica can win an election.

- Nodes 2 and 3 lack committed entries. Node 3 [backs no log](../../crates/node/src/replica/rejoin/poll.rs) that is behind the one that node 1 reports. That is right, since electing node 2 would lose acknowledged records.
- Node 1 has those entries, but a candidate must first store its log and its vote, and its disk refuses writes.

Only a leader sends entries, so node 3 stays empty although it has room. Without a leader, no trim can commit and free node 1.
In [the similar bug](wiped-follower-has-no-room-for-its-copy.md), it is the wiped replica that lacks room.

Seeds 53000308 and 53000929 end the same way, at `414251b` and `4abde0e`. The first shows that no disk need be lost: a replica that has restarted cannot tell whether it has forgotten entries.

- In 53000308, node 2 has no byte left, and its log of shard 2 ends at entry 71. Nodes 1 and 3 have room, and have come back from power cuts with logs that end at 68 and 63. Neither backs a log that is behind node 2's.
- In 53000929, node 1 has no byte left, and its log ends at entry 130. Node 3 was wiped and has copied up to 125, and node 2 has restarted, is nearly full and ends at 102.

**What was tried.** Nothing was changed. The shard recovers by itself once that disk is given room. Do not vouch for the other replicas, since they lack acknowledged records.
A fix would let a replica fetch committed entries from a peer that does not lead, or keep room for a vote and the log's tail in a preallocated file. Neither has been tried.

**Test.** An expected failure, in `crates/sim/tests/simulator/slow_majorities.rs`.
It first checks that the same faults are survived if that disk has room, and that the audit passes once it is given room.

**On 2027-01-09,** [a ballast file](../ballast.md) cured this, unless the disk is filled before the node has made that file, or the file is used up.

**The ballast is now always there.** Another program could take over 8 GiB at one stroke, before the node had made one. So a node on a roomy disk keeps one too, of about an eighth of its files, and at least 256 KiB.
The expected failure is now `so_it_does_if_a_roomy_disk_is_filled_at_one_stroke`, with the same body. [What remains](../ballast.md) is a program that goes on taking all that the node frees.
