# Lost events came again from another shard, and were counted twice

The simulator found `lost-events-come-again-from-another-shard` on 2027-01-09, with `job-recovery` seed 193610435723584. A recovery lost shuffled events that a task had read. Their sender had moved, and produced them again on its new shard. The task committed them a second time, and only then stopped. It was not staged on real processes.

**Cause.** A resumed read checks each shard by the first record that it delivers. A shard that delivers nothing is checked only every second or so.

**Fix.** Before a resumed task takes a slice that is over two seconds later than a record which has yet to come, it asks that shard for the record.

**Cost, and what remains.** Such a takeover waits for one more query, and for up to 200 ms if the shard does not answer. The task then goes on, since no task may wait for its sickest shard. So the events can still count twice before it stops, if the recovered shard is silent just then.

**Test.** `a_task_does_not_take_lost_events_again_from_their_senders_next_shard`.
