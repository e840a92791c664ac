# A run of `simulate retention` could end before it had seen what the streams keep

**How it showed.** Seeds 9371418 and 9374444, of 6,000 fresh ones, panicked in the simulator's own code at `e5f22ef`. CI runs 100 fresh seeds, so it would have failed about one time in thirty.

**Cause.** The test was wrong. It waits until the streams have been within their limits for 2.5 s, but also counted the time in which its first survey had no answer.
In these seeds the surveying client had lost a ping in a long network cut, and its wait for that node had doubled to its maximum of 3.2 s. It then reconnects, as it should.
The same mistake could have ended a run whose last survey was over the limits.

**Fix.** The 2.5 s begin only with a survey that is within the limits. The 30 s that the run has for that are unchanged.

**Test.** The same seeds. **Cost.** None.
