# A replica that kept falling behind never ended its backfill

**Found by** `simulate rescale --seed 118946836709403`, after other changes had shifted that run. `simulate replace --seed 90599578599469` at `b7234926` had a copy that did not end too, which was not traced.

**How it showed.** The shard's bursts outran the tail that its leader keeps, so one follower of five took a snapshot every few seconds. It was still copying 30 s after the last fault.

**Cause,** from the run's log and from reading. A backfill has no floor, on the ground that what is left to copy only shrinks. But each further snapshot adds gaps, and the throttle allowed less than that.

**Fix.** A replica that accepts a snapshot while it still has gaps may copy twice what it has just missed without pacing (`node/src/replica/repair/catch_up/follow_first.rs`).

**Tests.** That seed, in `.ci/suites/simulator`, and `a_replica_that_falls_behind_again_and_again_gains_on_its_gaps_meanwhile` in `sim/tests/simulator/backfills.rs`.

**Cost.** Such a replica takes more of the network than is spare, in proportion to what it misses.
