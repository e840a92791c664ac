# A run of `simulate room` could end without a last trim, and then demanded that a full follower catch up

**How it showed.** Seed 125 failed at `cf11b6a`, waiting for every replica to apply what its leader has.

**Cause.** The test was wrong. It trims once a second, and this run ended 0.9 s after a trim. About 230 records of 850 bytes had been written since, to a shard with one disk of 300 KiB, whose reserve is 96 KiB.
That follower was left behind, as it should be until a trim makes room. No trim came.

**Fix.** The run goes on trimming at the same pace until all replicas have caught up, and fails if that takes 30 s. The final audit is unchanged, and a run whose replicas are level trims nothing more.

**Test.** The same seed. **Cost.** None.
