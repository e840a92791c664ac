# What went wrong

Case: `short-clock-step-is-believed`. Found by an independent test of billing at high rates, by a model that had not written the code.

The clocks stepped 65 s ahead for 20 s. A job with a short attribution lost half of its charges, and at the defaults a window closed 45 s early.

## Cause

A shard's steady time jumped whenever it was within a minute of the wall clocks, even while it was catching up with a larger step. So a step of 65 s was believed after 5 s, and one of 59 s at once.

## Fix

From format 21 on, the steady time never jumps while it is catching up. Under a leader that has kept running, it jumps by at most 20 s.

## Test

`a_short_step_moves_the_steady_time_only_by_as_long_as_it_lasts`. The test beside it shows the old results under format 20.

## Cost

A step of 20 to 60 s now delays watermarks for up to 30 s, as larger ones did. A step of up to 20 s, or of up to two minutes that coincides with an election, is still believed at once.
