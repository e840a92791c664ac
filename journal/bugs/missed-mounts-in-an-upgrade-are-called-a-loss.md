# Missed mounts in an upgrade were called a loss

**Found by** a test of [the fix for missed mounts](missed-mounts-in-a-rolling-restart-lose-records.md), on real processes, in the case of this name. No release had it.

**How it showed.** Each node missed its mount in a rolling upgrade from 0.6.0. `status` said that every replica had lost records, although one real disk had them and was still enrolled. After `tagline recover`, 1,373 of 2,040 were gone.

**Cause.** That fix let an empty disk say that it lacks a range before it is enrolled, if it had heard of a leader. The argument was that a leader's majority includes a disk that once had each record.
But a leader of 0.6.0 had enrolled two disks that never had them. A disk that is rolled back breaks the argument too.

**Fix.** It says so only if the leader's answer to its poll states that the leader has copied everything. A gap there is then damage. The statement needs format 23, so until then such a disk says nothing.

**What remains.** A leader of 0.6.0 still enrols disks as that release did. The shard may then take appends while it cannot serve its old records, until the last real disk is mounted. Nothing is called lost meanwhile.
If that disk is gone for good, stop one of the other two nodes, so that `tagline recover` makes a plan.

**Tests.** `a_disk_that_is_not_enrolled_does_not_call_records_lost_that_its_peers_never_copied` in `crates/sim/tests/simulator/swapped_disks.rs`.
`an_empty_disk_that_waits_for_a_stalled_copy_answers_that_it_lacks_the_record_too` in `crates/server/tests/cluster/lost_records.rs` shows what the answer is for.

**Cost.** One byte in the answer to a poll.
