# What went wrong

Case: `repartition-restarts-the-grace-of-waiting-clicks`. Found by an independent test of billing, by a model that had not written the code.

After a change of partitioner, the clicks that had moved got their `no_impression` rows up to a whole grace late.

## Cause

A moved click's timer was dated by the move, and not by the click's birth.

## Fix

`AgedTimers::set_moved` queues a timer under a given birth, and billing uses it.

## Test

`a_waiting_click_keeps_its_age_when_it_moves`. Without the fix, 23 of 100 rows were on time.

## Options that were rejected

`set_from` also takes a birth, but keeps every such timer in memory.
