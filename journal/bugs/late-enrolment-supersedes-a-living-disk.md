# A late request from a disk that had gone superseded the one in its place

**How it showed.** One of 2,000 seeds of `simulate log` failed with "waited 30s for the cluster to recover". No record was lost or doubled.

**Cause.** A node asked to have an empty disk enrolled, and was later restarted on its earlier disk, which was enrolled in turn. A delayed copy of the first request then reached the leader, which enrolled the absent disk again.
For over a second the node did not know, and called itself a follower. The operator took that for a whole shard and wiped a second node, which stopped it.

**Fix.** A request names the end of the log by which its disk did not count. The leader ignores it if the node's present disk was enrolled after that (`node/src/replica/rejoin/enrolment.rs`). A disk that is still there asks again at each answer to its poll.

**Test.** `a_late_request_from_a_disk_that_has_gone_does_not_supersede_its_successor`, in `crates/server/tests/cluster/enrolment.rs`.
