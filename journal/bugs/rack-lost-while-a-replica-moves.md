# A shard lost its majority with one rack, while a replica moved within that rack

**How it showed.** In `rack-lost-while-a-replica-moves`, a node is drained, and its rack is lost in the middle of a move. The shard stayed without a leader, and vouching did not help.

**Cause.** A move gave the newcomer a vote, and then took the old replica's away. In between the group had four voters, two of them on one rack, and needed three.

**Fix.** Voters change by Raft's joint consensus (`shard/members.rs`, `node/src/replica/leadership/membership.rs`). While the group is joint, a decision takes a majority of the old voters and one of the new.
The two replicas that stay are a majority of both. A returning replica's poll must cover both groups. A leader that is about to lose its vote hands over first.

**Test.** `a_rack_can_be_lost_at_any_moment_of_a_move_within_it`, in `crates/sim/tests/simulator/membership_changes.rs`.

**A bug in the first fix.** A leader chose the followers whose room it counts on from all voters together. In a move off two full nodes it chose the two newcomers, took records, and kept those from the full replicas.
The old group then had no majority, so nothing committed ever again, not even a trim. The choice of followers, the comparison of digests, and the other counts of a majority now go by `Members::is_quorum`.
The test is `a_move_off_two_full_replicas_ends_although_producers_keep_trying`, in `full_disks.rs`.

**Cost.** The entries that change members, and the members in a shard's state, are encoded differently. A move of several replicas gives no newcomer a vote until all of them keep up.
