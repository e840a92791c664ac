# A trim cannot commit if it needs a wiped follower that has no room for its copy

**Fixed for good** when [clusters and disks came to be declared](../disk-identity.md). An enrolment shows that a majority has the log without the new disk, so that disk may defer its copy. The test is `a_trim_does_not_wait_for_a_wiped_follower_that_has_no_room_for_its_copy`. The rest of this page describes the time before that.

**How it showed.** Seed 373 of `simulate room` waits in vain for the cluster to recover, at `27585ac`. No record is lost.

**Cause.** Three of its five replicas can acknowledge nothing, so the trims that would free them never commit.

- Nodes 3 and 4 were wiped, and their disks are smaller than what the shards keep. A replica that has lost entries may not [defer its copy](full-follower-is-needed.md), since it may have been one of the majority that had those records. Each copies until 13 KB or less is free, and waits.
- Node 1 has no byte left. The simulator replaced its machine with one that has a large disk, on which it stored 480 KB. At the end of a later fault, the simulator gave that disk the capacity of the first machine's, which is less than that. To the node, this is another program that takes its room for good.

Seed 41001476, one of 4,000 consecutive ones, ends the same way. One replica of three has lost entries and has no room for its copy, and another has no byte left. It was not examined further.
Seed 41003364 looks alike, but is [another bug](only-complete-log-is-on-a-full-disk.md).

**What was tried.** Nothing was changed. If a wiped replica deferred its copy, a committed record could stay on a minority of disks. It would be safe where the leader knows that a majority has the records without it, which has not been tried.
With 96 KiB of room given to node 1 as an experiment, the cluster recovered. The simulator should also give a replaced machine one capacity and keep to it, which would change the faults of existing seeds.

**Test.** `known_issue_a_trim_waits_for_a_wiped_follower_that_has_no_room_for_its_copy`, in `crates/sim/tests/simulator/full_disks.rs`, shows it in a group of three whose other follower is frozen. It first checks that the trim commits if the follower was not wiped.
