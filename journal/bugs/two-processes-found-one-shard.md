# Two processes of one node could both found a new shard

**Found by** reading, in [a review](../reviews/quorums.md), and then shown in the simulator. A node's machine is cloned with its disk, and each of two peers reaches only one of the clones. A shard that is made then gets two leaders.

**Cause.** A founder that was running before its shard was made waits for no silent peer, since it has nothing to forget. That was true of both processes.

**What was tried.** A founder waited for all the others if it had shared a shard with one of them, and had not heard from that one since it started. The test then passed.
But a new shard got no leader if a founder had been down since the others started (`a_new_shard_does_not_take_its_time_from_one_slow_clock_while_a_founder_is_down`), so that was undone.

**What is left to try.** A shard's placement could name each founder's process, as it names its disk. That changes the format.

**Fix.** From format 22, each process draws a number that its heartbeats put into the catalog, and a new shard's placement names that number for each founder. Only that process does without silent peers.
The control shard has one order, so it names one process for each node, whatever the network does.

**Cost.** A founder that restarts just before its shard is added, and whose next heartbeat is not yet saved, waits for all of its peers.

**Test.** `two_processes_on_copies_of_one_disk_do_not_both_found_a_new_shard`, which was an expected failure.
