# A clock step of under a minute was believed as soon as it was undone

**Found by** a test of the fix for `short-clock-step-is-believed`, on 2027-01-09. Its case is `step-under-a-minute-is-believed-once-undone`.

**How it showed.** After a step of 35 s for 10 s, a window job rejected 380 of 810 punctual rows.

**Cause.** A mark never shows clocks behind the steady time, which had meanwhile run at double speed. The fall that remained was within the tasks' tolerance of 20 s, so it passed for a finished catch-up.

**Fix.** The clocks have also gone back if they have fallen behind the logged time. The tolerance for going back is 6 s.

**Test.** `a_step_that_is_undone_does_not_pass_for_one_that_the_steady_time_has_caught_up_with`.

**What remains.** On a quiet feed, a step is believed if the steady time has reached it by the time that the shard is asked.
