# A shard kept handing its lead to a node that could not win an election

**How it showed.** In `simulate minority`, a shard's preferred leader was cut off from some of its peers for good. Every 1.5 s the leader handed over to it, and the shard then had no leader for up to five seconds. Appends hardly got through.

**Cause.** A leader knows only that its heir keeps up with it, not whom else the heir reaches. Probation followed a lead that was lost, but not one that was never won.

**Fix.** An heir that does not win its election counts that as a lost lead. From the second time, it is handed nothing for 4 s, then 8, 16 and 32 s.

**Test.** `a_preferred_leader_that_reaches_only_one_peer_is_handed_the_lead_less_and_less_often` in `sim/tests/simulator/lasting_faults.rs`.

**Cost, and what remains.** While the links stay cut, the shard still has one needless election about every half minute.
