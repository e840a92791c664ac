# A recovery hid a moved task's output

The independent test of backups and recovery on 2027-01-08 found it, with the case `recovery-hides-a-moved-tasks-output`. No input was lost, yet a sum counted 2,057 of 3,100 sales, and `status` showed nothing wrong.

**Cause.** A shared tag's anchor tells readers which other shards write it. The recovered anchor had lost such an admission. The guest remembered that it had joined, and never asked again, so no new reader visited it.

**Fix.** From format 21 on, each survey lists the tags that a replica has joined, and the rewrite admits those guests again (`log/src/recovery/guests.rs`).
Repeating the admissions afterwards would not do, because a reader could pass the guest's records in between.
A guest that has lost its join needs nothing: it refuses one append, upon which the writer's session joins again.

**Test.** `readers_find_a_guest_whose_admission_the_anchor_has_lost`.
