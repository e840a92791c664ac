# A new task gives up state for a shortage that is over

**Found by** a review of billing and its engine at release 0.6.0. Its case is `new-task-acts-on-a-shortage-that-is-over`.

**How it showed.** Minutes after a full disk had been freed, partitions and tasks were added. 486 of 1,000 waiting clicks went unbilled.

**Cause.** A task without a parent reads all ticks that are not trimmed, and obeyed their notices once the move had brought it state. A task with several parents could obey one twice, and a job that was resumed obeyed the last one however old it was.

**Fix.** A rescale's new task saves the stamp of the last tick that any parent had read, and later that at which its move ended. It gives up nothing for a notice up to there.
It commits instead, so the next notice comes two rounds later if disks are still short. A job that is stopped gets no notice.

**What failed.** Ignoring every notice from before an instance's fence needs nothing saved. But two instances then drop different state, which `simulate shedding` caught in 6 of 24 seeds.

**Test.** `a_task_that_a_rescale_adds_gives_up_nothing_for_a_shortage_that_is_over` and `a_job_is_told_of_full_disks_only_while_it_runs`.

**A second fix: a worker that was away.** Its tasks obeyed all notices of the shortage when it came back. A task cannot ask whether disks are still short, since its instances must agree.
So from format 23 on, the ticker alone decides who gives up state (`metadata/src/shortages.rs`). A shortage starts with a roll call, at which every task commits. A notice then names the tasks that have committed behind that, and behind their last notice.
To wait for all tasks instead would let one dead worker keep the disks full. The tests are `a_task_that_is_away_for_a_whole_shortage_is_told_to_give_up_nothing` and its neighbours, and `a_task_gives_up_nothing_for_notices_that_do_not_name_it`.

**Cost.** The first state goes a commit and a sweep later than before. Each answer to a tick lists the holds of that shard's readers.

**Limit.** A task that goes away in mid-shortage may find one notice that names it, and obeys that.

**Why that stays.** The notice was true when it was logged, and the task drops what it would have dropped had it stayed, at the same place among its input. To spare it, the task would have to know whether disks are short *now*, and no protocol gives that.
Whatever the last message is that tells it to drop, it can be paused between reading that and committing. A confirming notice only moves the gap behind the confirmation. A deadline on the commit would close it, but a task whose backlog takes longer than the deadline to reach the notice would then never make room.
So the aim is the bound: one notice, logged while disks were short and the task was there, which rule 6 allows.

The case `returning-task-obeys-a-notice-of-a-shortage-that-is-over` showed that in two runs of five, in which the task gave up 5 to 6 s more of its impressions. With a producer that never paused while it filled the disk, none of seven runs did.
