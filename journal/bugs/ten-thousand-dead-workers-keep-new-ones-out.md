# Ten thousand dead workers kept new ones out of the catalog for good

**How it showed.** In `ten-thousand-dead-workers-keep-new-ones-out`, workers without names of their own restart 10,000 times. A sound worker was then never admitted, and the job did not run.

**Cause.** The catalog lists at most 10,000 workers, and dropped the dead only after it had admitted another.

**Fix.** When there is no room, workers that have been silent for ten seconds give up their places, the longest silent first. Those that still have tasks stay listed until
the tasks have been taken over, and do not count towards the limit (`controller/src/registration.rs`).

**Test.** `ten_thousand_dead_workers_keep_no_new_one_out_whether_or_not_they_still_have_tasks` in `controller/tests/controller/size.rs`.

**Cost.** In a full catalog, `status` stops showing a dead worker sooner than after the usual hour.
