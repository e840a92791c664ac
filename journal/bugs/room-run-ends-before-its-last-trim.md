# A run of `simulate room` could end without a last trim, and then demanded that a full follower catch up

**How it showed.** Seed 125 failed at `cf11b6a`, waiting for every replica to apply what its leader has.

**Cause.** The test was wrong. It trims once a second, and this run ended 0.9 s after a trim. About 230 records of 850 bytes had been written since, to a shard with one disk of 300 KiB, whose reserve is 96 KiB.
That follower was left behind, as it should be until a trim makes room. No trim came.

**Fix.** The replicas get 30 s to catch up with no further trim, as before. One that still lags is excused only if its disk has under 64 KiB free, which is where a voter is left behind, and the records since the last trim make up over half of what it holds.
Then there is one more trim, and the final audit, which is unchanged, excuses nobody. A first version trimmed for as long as anyone lagged, which [was weaker](../reviews/late-changes.md).

**Test.** The same seed. **Cost.** None.
