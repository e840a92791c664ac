# A task took ticks that came after records which it had missed

**How it showed.** In `simulate age --seed 98942432378921`, two instances of a task fired the same aged timer, one after 402 records and the other after 385.

**Cause.** The second instance had been replaced without knowing, and its successor had let the input be trimmed. A read that meets a trim starts again at the oldest slices,
because a stream may have been trimmed before the job began. The task noticed a real gap only by the offset of that tag's next slice. Ticks are trimmed less often, so they came first, and fired the timer.

That instance was fenced, so it committed nothing. The same could have happened to a live instance whose input was lost, and to the records of a second stream as well as to ticks.
It would have committed rows such as `no_impression` before it stopped.

**Wrong guess.** We suspected ticks around a move of a partition. The run has four moves, and the first ends after the timer has fired twice.

**Fix.** After a trim, a feed takes nothing until the log has said that each tag which the task has begun goes on at the task's offset (`worker/src/gap_check.rs`).

**Test.** `a_replaced_instance_fires_no_timer_by_ticks_that_follow_records_which_were_trimmed` in `crates/sim/src/jobs/age.rs`.

**Cost.** Two queries for each tag, only after a trim was met.
