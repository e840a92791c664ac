# Two folders whose disks were not mounted founded a new shard, and its records went with them

**How it showed.** In seed 54013906 of `simulate state`, at `414251b`, a task fails because a record of its input is missing. An acknowledged record and the seal of a move had been lost.

**Cause.** Two nodes ran on [empty folders](unmounted-disks-of-one-shard.md) while a shard was added on them and a third. Such replicas should take part only where most voters have no such loss.
But the founder of a new shard [goes on without silent peers](a-new-shard-outlives-a-node.md) after 300 ms. The first did so while the second was down, took itself for the only loss, and no longer reported one.
The second then took itself for the only loss too. The two committed entries without the third, and those went when the disks were mounted.

**Fix.** A founder whose folder may have lost anything does not take that short cut (`node/src/replica/rejoin/poll.rs`). The same already holds for the witness of a clean stop.

**Test.** `two_empty_folders_do_not_found_a_new_shard_one_after_the_other`, in `crates/sim/tests/simulator/unmounted.rs`. Without the fix, the audit finds an acknowledged record missing.

**Cost.** If one of a new shard's three founders is dead, and another is still making up for a lost or damaged folder, the shard waits until the dead one is back or an operator vouches.
