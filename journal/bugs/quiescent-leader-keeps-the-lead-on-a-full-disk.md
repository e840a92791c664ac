# The leader of a quiescent shard kept the lead although its disk alone was full

**How it showed.** Seed 42000406 of `simulate minority` waited in vain for a shard to take a record. Its leader's disk had filled while the shard was idle, and it refused every producer although both followers had room. No record was lost.

**Cause.** A leader hands over if a majority has more room than it has, but a quiescent leader does not consider handovers. A refused record makes no entry, so it did not wake the shard either.

**Fix.** A leader is not quiescent while a majority has more room than it has (`is_settled` in `node/src/replica/leadership/quiescence.rs`).

**Test.** `the_leader_of_a_quiescent_shard_hands_over_when_its_disk_alone_has_filled`, in `crates/sim/tests/simulator/full_disks.rs`, failed before the fix.

**Cost.** Such a shard sends heartbeats until its preferred leader has room again. No message or format has changed.
