# A returning replica that still remembered a dead leader ignored every vouch

*Vouching has been replaced by [`tagline recover`](../recovery.md), whose page names the present tests. This fix was deleted with it.*

**How it showed.** Seed 81014262 of `simulate log` waited in vain for the cluster to recover. It was the only one of 78,000 fresh seeds to fail. No record was lost. The bug came with `daf8b12`, and is not in `76aff74`. It has no case.

**Cause.** Node 4 left Raft for a clean stop, and then finished a copy, which told Raft who the leader was. The stop never came, so the replica began a new life, and waited for both peers. That leader had been destroyed meanwhile.
A replica that is out of Raft does not time its leader out, and one that has a leader takes no vouch, since it is being mended. So only a restart would have let the vouch count.

**Fix.** A leader counts against a vouch only while the replica takes part in Raft (`Replica::heeds_vouch`).

**Test.** `a_vouch_counts_for_a_returning_replica_that_still_remembers_a_dead_leader`, in `crates/sim/tests/simulator/sample.rs`, runs the seed. It failed before the fix. **Cost.** It let [a vouch get past its check](vouch-passes-for-a-remembered-leader.md), which has been fixed.
