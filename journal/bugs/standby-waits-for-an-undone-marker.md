# A standby that began just before a restore never caught up

**How it showed.** Seed 142 of `crates/sim/tests/simulator/random_restores.rs` ended with every result right, and one standby still restoring.

**Cause.** A standby asks which marker is the last, and reads that one to learn where to start. If a restore undid the marker in between, the read ended empty,
and the standby waited for ever.

**Fix.** A standby whose read ends starts again (`worker/src/runner/mod.rs`).

**Test.** `a_standby_that_was_about_to_read_a_marker_that_a_restore_undid_starts_again` in `crates/sim/tests/simulator/restores.rs`.

**Cost.** None.
