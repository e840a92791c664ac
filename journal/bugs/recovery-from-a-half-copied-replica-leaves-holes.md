# A recovery from a half-copied replica left holes

The independent test of suspected bugs on 2027-01-08 found it, with the case `recovery-from-a-half-copied-replica-leaves-holes`. A consumer at offset 0 got offset 63 with no error, and another stuck at a hole. The simulator had met it before, with the seeds 67328319422576 and 224946139562105 of `simulate recovery`.

**Cause.** A peer leaves what it has trimmed out of a copy. The copier only noted that it must apply the peer's entries before it serves. A recovery gives those entries up, so nothing recorded the trim any more.

**Fix.** From format 21 on, each copied page names the trim points that made its sender leave slices out, and the copier gives them to its store. A recovery already keeps the store's trims.
That alone made both seeds hang: a trim beyond a tag's last logged slice had the store refuse every later read of that tag. Such a range now counts as given up, and reads begin after it.

**Test.** `a_source_that_has_copied_across_a_trim_has_no_hole`, and both seeds in `the_seeds_that_recovered_from_a_half_copied_replica_pass`.
