# A rescale copied all waiting events in one commit

**Found by** reading, after [the same for aged timers](rescale-loads-all-aged-timers.md).

**Cause.** A new task decoded all events that waited in its parents' sorters, or for a table, and committed them with its takeover. After a long quiet partition that could outgrow every worker.

**Fix.** It copies 128 KiB at a time, with commits between, and starts over if it is replaced meanwhile. Events that wait for a table are merged across the parents by their watermarks.
A sorter's copy keeps 16 bytes in memory for each of the parent's events.

**Test.** `waiting_events_are_handed_over_in_small_commits_and_a_crash_between_those_loses_none`.
