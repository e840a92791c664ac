# A leader kept the lead although the only majority that it reached had a hung disk

**How it showed.** Seed 237 of `simulate minority` waited in vain for appends. The leader of five was cut off from two followers, and the disk of a third hung. The other three replicas were sound and reached each other. No record was lost.

**Cause.** The follower with the hung disk still answered heartbeats, so the leader had its quorum and did not step down. `log/src/replica/cut_off.rs` hands over in that position, but did so only beside a full disk.

**Fix.** It also does so beside a voter that reports itself sick. As before, no majority may have acknowledged entries for 1.5 s, and the heir must be fit and keep up.

**Test.** `a_leader_hands_over_if_the_only_majority_that_it_reaches_has_a_hung_disk`, in `crates/sim/tests/simulator/sample.rs`, runs the seed, which failed before the fix.

**Cost.** A group of five with a sick voter may change leaders in vain while three of its followers acknowledge nothing. Probation limits how often. No message or format has changed.
