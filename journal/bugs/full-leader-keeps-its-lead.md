# A leader whose disk alone was full refused appends for ever

**How it showed.** In `simulate minority`, one node's disk was filled. The shards that it followed went on, but those that it led took no appends, although a majority had room.

**Cause.** A leader admits only what its own disk has room for, and room played no part in who should lead.

**Fix.** A leader hands over when a majority of the voters keep up and are at a better level of room than it is. It is not handed the lead back while its level is worse than the leader's.

**Test.** `a_leader_whose_disk_alone_is_full_hands_over_until_it_has_room` in `sim/tests/simulator/lasting_faults.rs`, and `simulate minority`.

**Cost.** Disks that fill at nearly the same moment can cause a few handovers before producers are refused.

**What remains.** In a group of five, a leader that is cut off from two peers, and whose majority needs a third that is full, refuses appends and keeps its lead. The three sound nodes could go on without it.
To that leader this looks the same as two dead peers, where a handover gains nothing and would be repeated for ever. A fix needs peers to say whom they reach, and was not tried.
`known_issue_a_leader_whose_only_majority_has_a_full_disk_keeps_its_lead` shows it, and `simulate minority` leaves that pair of faults out.
