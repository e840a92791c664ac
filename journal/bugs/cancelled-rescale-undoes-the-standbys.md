# What went wrong

Case: `cancelled-rescale-undoes-the-standbys`. Found by an independent test of life cycles, by a model that had not written the code.

`job start --standbys 1` during a rescale was undone by `job rescale --cancel`.

## Cause

The number was set only in the new generation's plan, and the cancellation brought back the old plan whole.

## Fix

The cancellation keeps the number of standbys.

## Test

`a_cancelled_rescale_keeps_the_standbys_that_were_set_meanwhile`.
