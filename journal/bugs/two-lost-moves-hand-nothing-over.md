# After two lost moves, the last home was handed nothing

The simulator found `two-lost-moves-hand-nothing-over` on 2027-01-09. In 3 of 20,000 fresh seeds of `job-recovery`, a task silently counted payments twice. In `cluster-recovery` 183, a partition's oldest records lay in a gap, and a new job stopped. It was not staged on real processes.

**Cause.** An item had moved from A to B to C, and B and C were both recovered from before that. B was told that the item had left, and then took the first move for complete. So only the second was repeated, and B handed C an empty state: no last offset, holds, survivors or last marker.

**Fix.** From format 21 on, a shard that knows of a departure but has nothing of the item reports the arrival as unfinished. `recover` repeats it, and B adopts the item although it stays gone. It does so only once it is expected again. A first version took any handover, and the test showed that a mover could then still deliver a lost one.

**Test.** `so_they_are_if_only_the_catalog_remembers_that_it_has_passed_through_a_shard` tries every state of three shards. `a_task_whose_last_two_moves_were_lost_counts_nothing_twice` has the seeds.
