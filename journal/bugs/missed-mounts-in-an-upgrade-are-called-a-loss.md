# Missed mounts in an upgrade were called a loss

**Found by** a test of [the fix for missed mounts](missed-mounts-in-a-rolling-restart-lose-records.md), on real processes, in the case of this name. No release had it.

**How it showed.** Each node missed its mount in a rolling upgrade from 0.6.0. `status` said that every replica had lost records, although one real disk had them and was still enrolled. After `tagline recover`, 1,373 of 2,040 were gone.

**Cause.** That fix let an empty disk say that it lacks a range before it is enrolled, if it had heard of a leader. The argument was that a leader's majority includes a disk that once had each record.
But a leader of 0.6.0 had enrolled two disks that never had them. A disk that is rolled back breaks the argument too.

**Fix.** It says so only if the leader's answer to its poll states that the leader has copied everything. A gap there is then damage. The statement needs format 23, so until then such a disk says nothing.

**A second fix.** A leader of 0.6.0 still enrolled the second empty disk. The shard then took appends while 1,375 old records could not be read, and `status` had no warning.
That leader cannot be changed, but it enrols only a disk that asks. Until format 23, a replica that is still copying now answers polls as one that may have forgotten something, and a new disk asks only while most voters answer otherwise.
The shard therefore stops when the last real disk goes, as it does under a leader of this build. The test is the case, and `before_format_23_a_new_disk_asks_for_a_vote_only_while_most_voters_have_the_records`.

**What remains.** A voter that still runs 0.6.0 does not say that it is copying, and a new disk under 0.6.0 asks at once. A voter that the new disk cannot reach for five seconds is taken to have the records, or one cut link would keep the disk out.

**Tests.** `a_disk_that_is_not_enrolled_does_not_call_records_lost_that_its_peers_never_copied` in `crates/sim/tests/simulator/swapped_disks.rs`.
`an_empty_disk_that_waits_for_a_stalled_copy_answers_that_it_lacks_the_record_too` in `crates/server/tests/cluster/lost_records.rs` shows what the answer is for.

**Cost.** One byte in the answer to a poll. Before format 23, a restarted replica of five can need one more answer while a peer is copying.
