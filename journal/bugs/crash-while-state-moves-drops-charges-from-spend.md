# What went wrong

Case: `crash-while-state-moves-drops-charges-from-spend`. Found by an independent test of billing, by a model that had not written the code.

A worker was killed while billing moved its state. Of 100,000 committed charges, about 60 were missing from `spend` for good.

## Cause

A turn moved state after it had flushed its operators. What `Movable::on_moved` emitted stayed in a window's buffer of up to 31 events, which is only in memory, while the same turn's charges were committed.

## Fix

After each step of a move, the lane fires its overdue timers and flushes its operators, as it does after input. Every commit now asserts, in release builds too, that no operator buffers an event and that every process has had its `on_turn_end`.

## Test

`charges_that_a_move_makes_are_in_their_window_though_the_tasks_crash_after_any_commit`. Without the fix, `spend` had 17 of 50 charges.

## Cost

The assertion makes one call for each operator and commit.

## Options that were rejected

Moving state before the loop over the lanes does not work by itself. That loop clears the request for the next turn, so the task would stop in the middle of a move.
