# A task's lost move could not be made again

`simulate job-recovery` found it on 2027-01-09, in 29 of its first 200 seeds. A recovery had lost a task's arrival on its new shard. The shard then refused every attempt to repeat the move, so the task and all the partitions in that move stayed unusable.

**Cause.** A worker opens the task's writer as soon as the new shard serves, which is before the command repeats the move. The shard then took the writer for one of its own, and such a writer cannot arrive.

**Fix.** From format 21 on, a writer may arrive unless it has saved a record on that shard. It keeps the higher of the two claims. The early instance cannot have saved any, because the shard refuses its changelog.

**Test.** `a_lost_move_is_made_again_although_its_writer_was_fenced_on_the_new_home_meanwhile`.
