# A survivor that was built anew stopped a recovered shard

**Found by** a simulation, while [another fault of recoveries](recovery-gives-up-what-a-survivor-has.md) was being tested.

**How it showed.** Three of five replicas were lost. One survivor lagged, and the other had been emptied, and had begun to copy a later state. After `tagline recover`, the shard had a leader for 0.4 s, and then none.

**Cause.** The second survivor had slices of entries that the recovery gave up, so it halted, and was deleted and built anew, as it should be.
But only the incarnation that follows a recovery is spared the poll of the lost nodes. The new replica waited for those, and the leader needed it for a majority of two.

**Fix.** A replica that is built in the place of that incarnation is spared the poll too. It keeps the ballot, and knows how far the deleted log went, so it has forgotten nothing that the lost nodes could tell it.

**Test.** `a_survivor_without_a_log_that_has_copied_beyond_the_sources_end_does_not_stop_the_shard` in `crates/sim/tests/simulator/salvage.rs`. It was not staged on real processes.

**What remains,** by reading. A survivor that *restarts* while most of the shard's wanted replicas are still the lost nodes waits for them, or for a second recovery.
