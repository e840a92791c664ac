# No leader is elected while the only complete log is on a disk with no byte left (open)

**How it showed.** Seed 41003364 of `simulate room` waits in vain for the cluster to recover, at `414251b`. No record is lost.

**Cause.** Nodes 1 and 3 have applied the log up to entry 220, and node 2 is still copying, at entry 177. Node 1's disk then has no byte left, and node 3 is wiped. After that, no replica can win an election.

- Nodes 2 and 3 lack committed entries. Node 3 [backs no log](../../crates/log/src/replica/standing.rs) that is behind the one that node 1 reports. That is right, since electing node 2 would lose acknowledged records.
- Node 1 has those entries, but a candidate must first store its log and its vote, and its disk refuses writes.

Only a leader sends entries, so node 3 stays empty although it has room. Without a leader, no trim can commit and free node 1.
In [the similar bug](wiped-follower-has-no-room-for-its-copy.md), it is the wiped replica that lacks room.

**What was tried.** Nothing was changed. The shard recovers by itself once that disk is given room. Do not vouch for the other replicas, since they lack acknowledged records.
A fix would let a replica fetch committed entries from a peer that does not lead, or keep room for a vote and the log's tail in a preallocated file. Neither has been tried.

**Test.** `known_issue_no_leader_is_elected_while_the_only_complete_log_is_on_a_disk_with_no_byte_left`, in `crates/sim/tests/simulator/slow_majorities.rs`.
It first checks that the same faults are survived if that disk has room, and that the audit passes once it is given room.
