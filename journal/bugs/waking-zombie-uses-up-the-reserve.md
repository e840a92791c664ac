# A waking zombie uses up a full disk's reserve

**Found by** `simulate shedding`. About one seed in 100 ended with "waited 30s for the job to make room for its producer": 4 of the 500 from 50000. Most of a shard's replicas then had no byte left, so not even a trim could commit.

**Cause.** A leader admitted by the level that the disks had last reported, whatever the operation's size and whatever it had admitted since. A replaced instance of a task wakes, works through the input that it had been sent, and sends its markers at once.
They are stored as Raft entries before the shard refuses them. Up to 100 KB came within 2 ms, where the simulator's reserve is 96 KiB. It takes no follower: seed 50121 has one replica. A real reserve is 1 GiB, or a quarter of a small quota.

**Fix.** `store/src/reserve.rs` owns the reserve, and gives a disk's room in bytes. From format 23 on, a node that has under 4 GiB to spare tells its peers that. `node/src/replica/disk_full/budget.rs` then decides.

- Each operation is judged by the room that is left after all that the node's leaders have admitted and not applied.
- None may take the last sixth of the reserve, whatever the level is before it. The writer's later runs are refused with it, since they would be stored and then found out of order.
- An instance that the shard knows to be replaced gets none of the reserve. While there is room its runs still go through the log, so the usual refusal and its counter are unchanged.
- The pieces of a move between shards stop where markers do. Their sender tries again by itself.

**A wrong turn.** The simulation was once changed to make no payments while a zombie sleeps, and 500 seeds then passed. That only removed the trigger, and was undone.

**Tests.** `a_waking_zombie_does_not_use_up_the_reserve_of_nearly_full_followers`, which was an expected failure, and its neighbours in `sim/tests/simulator/full_disks/reserve.rs`. After the fix none of the 400 seeds from 50000 failed, nor any of 1,000 fresh ones from 3228132319232. So CI draws fresh seeds of the subject again.

**Cost.** A message between nodes has one more byte, or about twenty when a disk is short. Each operation reads its followers' room once more. Producers are refused sooner by as much as is in flight.

**Several leaders.** A node counts only what its own leaders have in flight, so at first each node could admit the whole room. A test of the fix stalled three nodes with quotas of 32 MiB under twelve producers, and all disks ended with no byte free, in five of five runs (`bursts-at-three-leaders-lock-full-disks`).
A node now has in flight only its share of the room, and answers *busy* beyond that. Producers share what is left until space is very low, and markers what is left until it is exhausted. The test is `so_do_bursts_at_the_leaders_on_different_nodes`.
This slows writes only while a disk has less room than all nodes together might have in flight.

**Limit.** Each node may always have about one operation in flight. So the reserve must hold one of the largest from each node that leads a shard of that disk.
