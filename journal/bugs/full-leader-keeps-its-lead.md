# A leader whose disk alone was full refused appends for ever

**How it showed.** In `simulate minority`, one node's disk was filled. The shards that it followed went on, but those that it led took no appends, although a majority had room.

**Cause.** A leader admits only what its own disk has room for, and room played no part in who should lead.

**Fix.** A leader hands over when a majority of the voters keep up and are at a better level of room than it is. It is not handed the lead back while its level is worse than the leader's.

**Test.** `a_leader_whose_disk_alone_is_full_hands_over_until_it_has_room` in `sim/tests/simulator/lasting_faults.rs`, and `simulate minority`.

**Cost.** Disks that fill at nearly the same moment can cause a few handovers before producers are refused.

**When the full disk is a follower's.** In a group of five, a leader that was cut off from two peers, and whose majority needed a third that was full, took no appends and kept its lead. The three sound nodes could have gone on without it.
To that leader this looks the same as two dead peers. So when no majority both has room and has answered for 1.5 s, it lets a follower with room try, and goes on probation (`node/src/replica/leadership/stalled_quorum.rs`).
The tests are `a_leader_whose_only_majority_has_a_full_disk_hands_over` and the two after it. If the peers really are dead, the shard has a needless election about every quarter of a minute.
If the cut-off node is the preferred leader, appends pause for about two seconds each time that its probation ends, which comes to be every half minute.
