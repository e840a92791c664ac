# What went wrong

Case: `second-repartition-charges-old-input-again`. Found by an independent test of billing, by a model that had not written the code.

After a change of partitioner and then more partitions, an old upload was sent again, and 151 of its 200 impressions were charged twice.

## Cause

At a move, each partition sent all others its floor, the latest expiry that it had dropped, and started a new one. At the next move it sent only that new floor. Partitions that were added then never learnt of the earlier ones.

## Fix

Each partition also sends its own floors from earlier moves, and partition 0 sends those that belong to no partition (`crates/billing/src/old_floors.rs`). [Time in handovers](../time-in-handovers.md) has the design.

## Test

`old_input_is_not_charged_again_after_any_number_of_repartitionings`. Without the fix, 38 of 100 were charged again.

## Cost

A move sends one more small entry for each pair of partitions and each earlier move.
