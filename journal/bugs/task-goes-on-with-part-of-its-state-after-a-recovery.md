# A task went on with part of its state after a recovery

`simulate job-recovery` found it on 2027-01-09. In 20 of 2,000 seeds a payment was counted twice, and in 9 of those no task had an error.

**Cause.** A task with state that is fetched on demand replays only its recent markers, from a stamp that the last one names. If the task had moved and its old shard had lost that marker, the read simply began at a later one.
Nothing checked that, so the task lacked some of its state, including input positions.

**Fix.** Such a replay must begin with exactly that marker. Otherwise the task replays its whole changelog, which shows the hole, and stops.

**Test.** `a_task_does_not_go_on_with_the_part_of_its_state_that_a_recovery_has_left`.
