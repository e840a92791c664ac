# A vouch does not always restart a shard that has moved

*Vouching has been replaced by [`tagline recover`](../recovery.md), whose page names the present tests. It restarts both of these shards.*

The guide says that after most of a shard's disks are lost, a vouch goes on with what is left. In two cases the shard stays without a leader, although the command succeeds. Neither loses anything more.
Both were found in [a review](../reviews/drains-and-vouches.md), in the simulator.

**A learner has the newest log.** Two voters of three are wiped during a move, and the third lags behind the newcomer, which has no vote yet. The wiped replicas back no log that is behind the newcomer's, and the newcomer may not campaign.
The way out is to stop the newcomer's node and vouch again, which gives up the records that only it has. A fix would have to make a voter of it without a majority.

**Every disk is lost, and the shard has left most of its founders.** An empty replica takes the founders for the voters, and those no longer have replicas, so nobody can be elected. The way out is to restore all nodes from a backup.
A fix would have to found the shard again on other nodes, and keep that apart from the old history in case a disk returns.

**What was tried.** Nothing. Each fix needs a new way to change voters outside Raft, and an error there would lose records.
[A second review](../reviews/vouches.md#the-two-shards-that-a-vouch-does-not-restart) saw no small and safe fix either.

**Tests.** `known_issue_a_vouch_does_not_restart_a_shard_whose_newest_log_is_a_learners`, which also shows the way out, and `known_issue_nor_one_that_has_left_most_of_its_founders_and_lost_every_disk`, in `crates/sim/tests/simulator/vouches.rs`.
