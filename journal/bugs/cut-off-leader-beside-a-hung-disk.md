# A leader kept the lead although the only majority that it reached had a hung disk

**How it showed.** Seed 237 of `simulate minority` waited in vain for appends. The leader of five was cut off from two followers, and the disk of a third hung. The other three replicas were sound and reached each other. No record was lost.

**Cause.** The follower with the hung disk still answered heartbeats, so the leader had its quorum and did not step down. `node/src/replica/leadership/stalled_quorum.rs` hands over in that position, but did so only beside a full disk.

**Fix.** It also does so beside a voter that reports itself sick and has stored nothing for ten seconds. As before, no majority may have acknowledged entries for 1.5 s, and the heir must be fit and keep up.

The first version did not wait for those ten seconds, and so took a slow disk for a hung one. With two of five replicas dead and a third slow, the two sound ones passed the lead back and forth, and each election had to wait for the slow disk.
In three minutes, a disk that took 1 s for each job caused 23 changes of term. One that took 5 s left the shard without a leader, where 21 records had committed before.

**Test.** `a_leader_hands_over_if_the_only_majority_that_it_reaches_has_a_hung_disk`, in `crates/sim/tests/simulator/sample.rs`, runs the seed, which failed before the fix.
`a_leader_keeps_the_lead_while_two_of_five_are_dead_and_a_third_is_slow_but_still_writes`, in `slow_majorities.rs` beside it, fails with the first version.

**Cost.** Commits still wait for those ten seconds. If the two silent replicas are really dead, the handover is in vain, and the shard has no leader until the third disk can store a vote.
A disk that takes over ten seconds for each entry is still taken to hang. No message or format has changed.
