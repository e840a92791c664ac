# A repartitioning fills the disk with its own state, and never ends

**Found by** a review of billing and its engine at release 0.6.0. Its case is `repartition-fills-the-disk-with-its-own-state`.

**How it showed.** A node used 80 of 128 MiB. More partitions were accepted, the disk filled, and billing stopped for good.

**Cause.** The command counted only what a job holds beyond its promise, and checked nothing for a job without archives. A move copies all state, and frees none until it ends.

**Fix.** The command refuses any move unless each node has room for three times all of the job's state on it. Only a task that runs can be measured, so all must run unless the disks are at most a quarter full.
The first fix asked that only of a stopped job, and `move-is-accepted-without-room-while-a-worker-is-down` found that a task without a worker counted as empty.

**Test.** `a_move_needs_room_for_three_times_all_of_the_state`, and the case.

**Limit.** If something else fills the disks during a move, that still waits for room.
