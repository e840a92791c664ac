# A thread that was given a task stalled its other tasks for a quarter of a second

**How it showed.** In `tagline bench recovery --kill rack` at `d4cf0cb`, charges that avoided the dead worker's tasks had a p99 of 330 ms during the takeover, against 20 ms at `76aff74`.
Planned moves did the same. The promise is that a takeover stalls no other task. The bug was never in a release.

**Cause.** The fix for [changed types](upgrade-accepts-a-changed-type.md) probes a hand-written `Deserialize` with a thousand values. A thread probed every stored type of a job four times
whenever it was given one of its tasks.

**Fix.** A process probes each type once, which a worker does when it starts.

**Test.** `a_type_is_probed_only_once` in `crates/state/src/schema/stored_type.rs`. The same benchmark gave a p99 of 17 to 24 ms in three runs at `6bb9519`.

**Cost.** None.
