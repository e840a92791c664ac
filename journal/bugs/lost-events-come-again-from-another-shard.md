# Lost events came again from another shard, and were counted twice

The simulator found `lost-events-come-again-from-another-shard` on 2027-01-09, with `job-recovery` seed 193610435723584. A recovery lost shuffled events that a task had read. Their sender had moved, and produced them again on its new shard. The task committed them a second time, and only then stopped. It was not staged on real processes.

**Cause.** A resumed read checks each shard by the first record that it delivers. A shard that delivers nothing is checked only every second or so.

**Fix.** Before a resumed task takes a slice that is over two seconds later than a record which has yet to come, it asks that shard for the record.

At first it waited only 200 ms for the answer, since no task should wait for its sickest shard. So the events still counted twice if the recovered shard fell silent just then.
It now waits without a limit if any shard of its read has taken in a moved writer or tag. Otherwise no sender has moved, and the limit stays.

**Cost.** Such a takeover waits for one more query. After a move, the task's input waits for as long as that shard is silent. That is seldom a new wait, since after a move a resumed read already has to hear from every shard once.

**Tests.** `a_task_does_not_take_lost_events_again_from_their_senders_next_shard` and `lost_events_do_not_count_twice_although_the_shard_that_lost_them_falls_silent`.
