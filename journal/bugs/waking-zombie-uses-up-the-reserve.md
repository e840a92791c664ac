# A waking zombie can use up a full disk's reserve

**Open.** About one seed in 100 of `simulate shedding` ends with "waited 30s for the job to make room for its producer". Most of a shard's replicas then have no byte left, so not even a trim commits.

**Cause.** A replaced instance of a task wakes, works through the input that it had been sent, and sends its markers at once. They are stored as Raft entries before the shard refuses them.
The leader admits them by what it last heard of its followers' room, and a follower takes every entry that is not yet committed.
In three of four seeds that were traced, up to 100 KB of markers came within 2 ms, where the simulator's reserve is 96 KiB. In one of those a zombie had just woken. The fourth showed no such burst, and was not explained.
A real reserve is 1 GiB, or a quarter of a small quota. This has not been seen on real processes.

**A wrong turn.** The simulation was changed to make no payments while a zombie sleeps, and 500 seeds then passed. That only removed the trigger, and was undone.

**To try.** A leader could refuse the appends of an instance that it knows to be replaced before it stores them. It could also count what it has in flight against its followers' room.

**Test.** `known_issue_a_waking_zombie_uses_up_the_reserve_of_nearly_full_followers`.
