# What went wrong

Case: `more-partitions-hold-back-rows-of-closed-windows`. Found by an independent test of billing, by a model that had not written the code.

After `job rescale --input-partitions`, a late bid for a closed window got no row while any new partition was empty.

## Cause

Receivers discarded their old senders' watermarks if an input gained partitions, so their event time went back to the beginning.

## Fix

New partitions now [inherit a watermark](../time-in-handovers.md), so that exception is deleted.

## Test

`a_window_that_had_closed_stays_closed_while_new_partitions_are_empty`.
