# A replica that kept falling behind never ended its backfill

**Found by** `simulate rescale --seed 118946836709403`, after other changes had shifted that run. `simulate replace --seed 90599578599469` at `b7234926` had a copy that did not end too.

That run was traced on 0.6.0, and has the same cause. A learner took 58 snapshots in 26 s, and each left it more gaps. Its throttle was at the simulator's highest rate, 4 MB/s, and 49 gaps were left 30 s after the last fault.
With only this fix applied to 0.6.0, the seed passes, although the learner takes 74 snapshots. The two runs part at 16.7 s, so that alone is weak evidence.

**How it showed.** The shard's bursts outran the tail that its leader keeps, so one follower of five took a snapshot every few seconds. It was still copying 30 s after the last fault.

**Cause,** from the run's log and from reading. A backfill has no floor, on the ground that what is left to copy only shrinks. But each further snapshot adds gaps, and the throttle allowed less than that.

**Fix.** A replica that accepts a snapshot while it still has gaps may copy twice what it has just missed without pacing (`node/src/replica/repair/catch_up/follow_first.rs`).

**Tests.** That seed, in `.ci/suites/simulator`, and `a_replica_that_falls_behind_again_and_again_gains_on_its_gaps_meanwhile` in `sim/tests/simulator/backfills.rs`.

**Cost.** Such a replica takes more of the network than is spare, in proportion to what it misses.
