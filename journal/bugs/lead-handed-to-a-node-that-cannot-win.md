# A shard kept handing its lead to a node that could not win an election

**How it showed.** In `simulate minority`, a shard's preferred leader was cut off from some of its peers for good. Every 1.5 s the leader handed over to it, and the shard then had no leader for up to five seconds. Appends hardly got through.

**Cause.** A leader knows only that its heir keeps up with it, not whom else the heir reaches. Probation followed a lead that was lost, but not one that was never won.

**Fix.** An heir that does not win its election counts that as a lost lead. From the second time, it is handed nothing for 4 s, then 8, 16 and 32 s.

**Test.** `a_preferred_leader_that_reaches_only_one_peer_is_handed_the_lead_less_and_less_often` in `sim/tests/simulator/lasting_faults.rs`.

**A second fix.** That still left one needless election about every half minute. Now an heir that has lost asks the voters for an echo four times a second, and stays on probation until it hears a majority (`node/src/replica/leadership/takeover.rs`).
The test is `a_preferred_leader_with_cut_links_is_not_handed_the_lead_until_they_are_mended`, which was an expected failure.

**Cost, and what remains.** The node is handed no lead of any shard meanwhile, and for up to 32 s after its links are mended. One that hears its peers, and that they do not hear, can still be tried every half minute.
