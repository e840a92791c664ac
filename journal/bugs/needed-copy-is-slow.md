# A shard took half a minute over a copy that it needed (open)

**How it showed.** Seed 61001001 of `simulate state` fails with "waited 30s for the cluster to recover". It was one of about 23,000 fresh seeds of that subject. No record was lost or doubled.

**Cause.** This is not confirmed. Node 2 begins a copy at 2.6 s, after it has slowed its copying to the lowest rate, 128 KiB/s. Two of the shard's five replicas are then destroyed.
Node 2 begins its next copy only at 31 s, and the replacements are added at 33 s. They are still copying when the wait ends. So the shard is slow and not stuck, and the lead is that a copy stays throttled although the shard is waiting for it.

**What was tried.** Nothing yet.

**Test.** `known_issue_a_shard_that_has_lost_two_of_five_can_take_half_a_minute_over_a_copy` in `crates/sim/tests/simulator/sample.rs` runs that seed. There is no case.
