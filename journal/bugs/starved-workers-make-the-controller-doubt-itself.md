# Starved workers made the controller doubt itself

**Found by** the simulator's test of starved workers, once a change to how jobs start had shifted its random draws.

**How it showed.** Killed workers were replaced after 520 ms, where 150 are allowed.

**Cause.** All 60 starved workers were silent for 271 ms by chance. The controller took itself for cut off, and so excused the closed connections that followed.

**Fix.** While workers are known to be late, up to twice as much silence is needed for that.

**Test.** `starved_workers_keep_their_tasks_and_dead_ones_are_still_replaced_at_once`, unchanged.
