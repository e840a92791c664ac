# A full disk chose a rewrite that it could not hold, again and again

`simulate room --seed 11` ended with a follower that never caught up. It had 69 KB free, and chose to rewrite two tables that needed more. The rewrite filled the disk, was abandoned, and was chosen again five times a second.

A store that is short of space now takes only those tables that fit in three quarters of what is free, or else the smallest. The seed is among the fixed ones of `sample.rs`, and failed before.

Turning off either the tables' parity or the paced filing also passed that seed, but only by its timing. Of seeds 1,000 to 2,499, two failed with both on, two without parity and one without pacing.

## What is left

Four of the first 2,500 seeds still fail, as four did before: 940, 1056, 1332 and 2306. The cluster has not recovered after 30 s, or producers are not served. They were not traced.
