# What went wrong

Case: `shortened-grace-frees-nothing-after-a-long-one`. Found by an independent test of billing, by a model that had not written the code.

A job with a grace of 24 h filled its disks. After the grace was cut to 2 s, nothing was freed, and producers stayed refused.

## Cause

Entries raise a map's floor by periods of age. A period was a 64th of the grace under which they were written, here 22 minutes. Age stands still on a full disk, so that period never ended.

## Fix

A period now starts as a single birth, and is merged with its neighbours as it gets older, so that it never spans over a 64th of its entries' age (`crates/state/src/floor.rs`). The stored types are unchanged.

## Test

`a_shortened_grace_applies_to_what_is_held_although_age_stands_still`.

## Cost

A partition keeps about 500 periods at the default grace, instead of 64. A period that an earlier release wrote keeps its length.
