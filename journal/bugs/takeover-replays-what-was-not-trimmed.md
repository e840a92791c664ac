# A takeover replayed all of the changelog that had not been trimmed yet

**How it showed.** In `simulate grace --seed 120396413140997`, and about one seed in 800, the job took over 30 s to catch up. A task with about 3 MB of state lost its cache twice, and each restore took over 20 s.

**Cause.** The task had just worked through a backlog, and so had written many times its state in a few seconds. A changelog is trimmed two or three seconds later.
A marker said where a replay may start only if the task had a store that is fetched on demand, and only if its commit was small enough not to be staged.
Any other restore began at the oldest marker. The simulator's followers serve 4 MiB a second, and a standby was reading the same markers.

**Wrong guess.** We had blamed the long grace, and the replicas that kept copying.

**Fix.** Every marker says where a replay may start, and every takeover and standby starts there (`dataflow/src/task/marker.rs`, `worker/src/changelog_reader.rs`).
This also spares a job with a `history` from replaying that history.

**Test.** `a_successor_replays_only_what_the_last_marker_needs_although_nothing_was_trimmed` in `crates/sim/tests/simulator/state.rs`. Its takeover took 6.5 s of simulated time, and now takes 0.64 s.
The seed itself takes another course since the fix, so that it passes shows little.

**Cost.** Up to ten bytes in a marker, and one round trip in the takeover of a task that has no store on demand.
