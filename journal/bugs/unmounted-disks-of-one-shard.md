# A shard whose nodes started on empty folders began afresh, and overwrote its real disks

**How it showed.** In `unmounted-disks-of-one-shard`, three of seven nodes boot before their disks are mounted. Their shard started empty and took writes, and with the disks back, old and new records were gone.

**Cause.** An empty node waited only for most of the cluster's *nodes*. Its replicas then passed for old disks, which is safe only for a minority of a shard.

**Fix.** An empty node that its peers' topology lists, [even without a replica](unmounted-spare-nodes-found-a-shard.md), knows that it has lost its disk. It leaves the same note in its folder as one with damaged manifests, before it opens its store.
While the note is there, its replicas take part only where most voters have no such loss. Otherwise the shard stops, and `status` says to mount the disks or to vouch. The note outlasts restarts, and goes
when the node has caught up. `--force-join` leaves none, [if it was needed](force-join-outlasts-its-loss.md). The witness of a clean stop does not let such a replica back in. At first it did, so two empty folders could return one after the other,
acknowledge records, and lose them when the disks were mounted (`simulate producers --seed 260944423289032`, and `a_witness_does_not_let_two_folders_whose_disks_are_not_mounted_acknowledge_a_record`).

**Tests.** `crates/sim/tests/simulator/unmounted.rs`, and `an_empty_node_that_is_not_new_owns_up_to_its_loss_unless_it_is_forced`. The simulator's random faults start most or all of a shard's nodes on empty folders, and give the disks back later.

**Cost.** A shard that has lost most of its disks for good, or its only one, now needs `tagline node vouch`. It used to go on without its records and without a word.
A node that was stopped cleanly and comes back on an empty folder now waits for both of its peers.

**What remains.** A folder that has been used under the mount point before is an old disk and not an empty one. Empty folders that catch up one at a time, each beside sound peers, are new disks to the cluster. To mount their old ones all at once is to roll back a majority.
