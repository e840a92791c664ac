# Lookups missed keys whose state was moving

**Found by** the independent test of sinks and lookups on 2027-01-08, by a model that had not written the code. Its case is `lookups-miss-keys-whose-state-moves`.

**How it showed.** During `rescale --input-partitions`, keys that had values got a 404 for about 0.2 s.

**Cause.** An entry is removed in the commit that sends it, and is in no table until its receiver commits. A node's copy knew nothing of such moves, and neither did `job state`.

**Fix.** The copy also follows each task's phase of the move, and a lookup waits until the tasks that it depends on have finished. `job state` refuses a position in the middle of a move.

**Test.** `a_lookup_gives_a_keys_value_or_is_refused_at_every_step_of_a_move` in `crates/stream/tests/jobs/moving_state.rs`, and the case.
