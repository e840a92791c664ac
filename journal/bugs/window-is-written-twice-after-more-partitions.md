# What went wrong

Case: `window-is-written-twice-after-more-partitions`. Found by an independent test of SQL, by a model that had not written the code.

After `job rescale --input-partitions`, one straggler in a new partition made a closed window be written again. An upserted sum of 400 became 1.

## Cause

Each partition judges lateness by its own watermark, and a new partition had none.

## Fix

A task saves its partitions' watermarks when it closes, and a new partition starts at the least that its task's parents had in that stream. See [Time in handovers](../time-in-handovers.md).

## Test

`an_event_for_a_closed_window_is_late_in_a_partition_that_the_input_has_gained`.

## Cost

The fix needs format 21. An event that would have been punctual in the slowest old partition could be late in a new one, until [a later fix](new-partition-is-born-ended.md).
