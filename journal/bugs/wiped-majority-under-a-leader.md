# Two wiped replicas stay out of sync while their leader stays in office

**Fixed for good** when [clusters and disks came to be declared](../disk-identity.md). The shard now stops, and `status` says why. The test is `a_leader_in_office_does_not_enrol_a_majority_of_disks_alone`. The rest of this page describes the time before that.

**This is open.** `known_issue_two_wiped_replicas_whose_leader_stays_in_office_catch_up_or_ask_for_a_vouch`, in `crates/sim/tests/simulator/vouches.rs`, shows it. No record is lost.

**How it shows.** It was found in the simulator, in [a review](../reviews/vouches.md). Two followers of three come back on empty folders before their leader has stepped down. They copy the shard and acknowledge records, so it serves.
But both stay `CatchingUp`, so the shard never counts as whole, and `status` does not say what to do. A vouch for either ends that. If the leader goes first, the shard stops and `status` advises the vouch.

**Cause.** A replica lets go of its loss only if most voters have none. It is shown as stranded only while it has no leader, because a leader usually means that the loss will be made up for.

**What is left to try.** `Replica::needs_vouching` could hold for a stranded replica that has caught up with its leader. `status` would then also advise a needless vouch whenever a second wiped replica is still copying. This was not tried.
