# A full disk chose a rewrite that it could not hold, again and again

`simulate room --seed 11` ended with a follower that never caught up. It had 69 KB free, and chose to rewrite two tables that needed more. The rewrite filled the disk, was abandoned, and was chosen again five times a second.

A store that is short of space now takes only those tables that fit in three quarters of what is free, or else the smallest. The seed is among the fixed ones of `sample.rs`, and failed before.

Turning off either the tables' parity or the paced filing also passed that seed, but only by its timing. Of seeds 1,000 to 2,499, two failed with both on, two without parity and one without pacing.

## Two more causes

Four of the first 2,500 seeds still failed: 940, 1056, 1332 and 2306. Each further change moved them, and the rate stayed.

**A backfill used up the reserve.** A leader tells a full follower that commits need it, which lets the follower copy into its reserve for half a second. The follower then accepts the snapshot without its records, and commits need nothing more.
But its backfill went on under the same leave, and took in 100 ms the room that the next entries, a checkpoint and a rewrite all needed. With no byte left it could neither vote nor store a trim. That was the cause in three of the four seeds.
Now only a copy that holds up a snapshot has that leave. The test is `a_follower_that_commits_need_does_not_spend_its_reserve_on_old_records`.

**The lead was passed back and forth.** In a group of five, two replicas had room, and the others were full or had come back on empty disks. An empty disk stays out of Raft until its enrolment commits, which needed a full one.
A new leader counted on the empty disk, for its room, until that had not answered for 4 s. But after 1.5 s it took itself for cut off, and handed over to a peer that did the same.
Now a request for an enrolment that cannot commit shows at once that its node is not to be counted on. The test is `a_new_leader_counts_on_a_full_follower_at_once_if_those_with_room_wait_to_be_enrolled`.
At first that covered only a full follower that had acknowledged nothing. Seed 50004058 had one that had, and lacked the new leader's first entry. It is among the fixed seeds of `sample.rs`.

Both tests are in `crates/sim/tests/simulator/full_disks.rs`, and failed before.

## A fault of the checker

Seed 50000804 then said that a follower lagged although it had room. Records that were still kept had filled its disk to 67,328 free bytes, and the checker's limit was 65,536.
A store also keeps room for one more manifest, of up to 6,144 bytes there, so it was right to wait. The checker had not followed that change, and now adds the manifest's length to its limit.
