# A run of `simulate room` could end without a last trim, and then demanded that a full follower catch up

**How it showed.** Seed 125 failed at `cf11b6a`, waiting for every replica to apply what its leader has.

**Cause.** The test was wrong. It trims once a second, and this run ended 0.9 s after a trim. About 230 records of 850 bytes had been written since, to a shard with one disk of 300 KiB, whose reserve is 96 KiB.
That follower was left behind, as it should be until a trim makes room. No trim came.

**Fix.** The replicas get 30 s to catch up with no further trim, as before. One that still lags is excused only if its disk has under 64 KiB free, which is where a voter is left behind, and the records since the last trim make up over half of what it holds.
Then there is one more trim, and the final audit excuses nobody. A first version trimmed for as long as anyone lagged, which [was weaker](../reviews/late-changes.md).

**Test.** The same seed. **Cost.** None.

**The same within the audit.** Seed 7032 failed at `b90fd23` in the same wait. All replicas were level when the audit began, so there was no further trim. But 206 KB of kept records had left one follower 50 KB free,
so it was not sent the audit's own record. The audit's wait now has the same excuse, after the same 30 s, and then the follower must catch up and serve every tag. A run that passed is unchanged.
`a_run_whose_last_record_leaves_a_filled_follower_behind_passes_after_one_more_trim`, in `crates/sim/tests/simulator/sample.rs`, runs the seed.
