# A repartitioning fills the disk with its own state, and never ends

**Found by** a review of billing and its engine at release 0.6.0. Its case is `repartition-fills-the-disk-with-its-own-state`.

**How it showed.** A node used 80 of 128 MiB. More partitions were accepted, the disk filled, and billing stopped for good.

**Cause.** The command counted only what a job holds beyond its promise, and checked nothing for a job without archives. A move copies all state, and frees none until it ends.

**Fix.** The command refuses any move unless each node has room for three times all of the job's state on it. Only a task that runs can be measured, so all must run unless the disks are at most a quarter full.
The first fix asked that only of a stopped job, and `move-is-accepted-without-room-while-a-worker-is-down` found that a task without a worker counted as empty.

**Test.** `a_move_needs_room_for_three_times_all_of_the_state`, and the case.

**Producers could still take that room.** A job reads no input while it moves state, so its own unread input could fill the disks, and nothing could free them.
From format 23 on, the command puts the room that it has checked into the rescale. The catalog's policy carries it to each shard, which refuses producers rather than give it up, until the rescale has ended, is called off, or its job is removed.
The case is `move-keeps-its-room-from-producers`. A way to call off a move was not built: entries have left their old partitions by then, so going back would be a second move, and need as much room.

**Cost.** The whole amount is kept until the end, although the move uses it up meanwhile. So with room for less than six times the state, producers may be refused late in a move.

**Limit.** Other jobs' markers, and other programs, can still take that room.
