# Missed mounts in a rolling restart lost acknowledged records

**Found by** a test of the log and its membership on real processes, in the case of this name.

**How it showed.** Three nodes with 200 MB and slow links were restarted in turn, each on the empty directory under its mount point. The shard took appends, and 2,672 of 4,040 records could not be read.
`status` called them lost, and advised `tagline recover`. With all real disks back, 20 were still missing. Release 0.5.0 had stopped the shard instead.

**Cause.** Since a replica may [follow first](../following-first.md), Raft's `matched` no longer means that a disk has the records. The leader kept four partial accounts of who was copying, and an enrolment asked none of them.
So two replicas that had only the shard's state enrolled a third empty disk, and superseded the last that had the records. `Query::OnEveryReplica`, on whose word a moved partition's old copy is trimmed, also went by `matched`.

**Fix.** `Copies` in `node/src/replica/repair/copies.rs` replaces those accounts, and enrolments, moves and that query all ask it. For each follower it keeps the highest index that was acknowledged in an answer which did not say "copying".
A voter's disk is superseded only if a majority of the others has reached the commit index by that measure. Answers have had that flag since format 22, so a leader of this build keeps the rule during an upgrade too.

From format 23, an empty disk that waits for its enrolment says that it lacks a range, if the leader is not copying. Otherwise damage to the leader's only copy could never be proved, the other voter would never be whole, and the disk would wait for ever.
At first any leader would do, which [called intact records lost](missed-mounts-in-an-upgrade-are-called-a-loss.md).

**Options.** A whole leader is not enough: the second empty disk is then enrolled, and the two go on without the old records. Having followers say `Whole` all the time needs a new format and a timeout, and would count damage, which must not hold up an enrolment.

**Tests.** In `crates/sim/tests/simulator/swapped_disks.rs`, two scripted tests and a random one with slow copies. `a_record_is_not_on_every_replica_while_one_has_only_the_state` in `backfills.rs`.

**Cost.** In a group of three, a replaced disk begins its copy only once another voter's copy has ended, which is then not paced. If that voter has no room to end it, the disk waits until it has, or the replica is moved.
