# A replica whose state has diverged serves wrong answers until digests are compared

**How it shows.** Bad memory or a bug changes a replica's state where no checksum reaches. In the test one bit of a producer's id flips, so that replica stores a retry as a second record,
and serves it. The next [comparison of digests](../halting.md#the-digest) halts it, if a majority outvotes it. No crash, pause, cut or damage to a disk causes this.

**What was tried.** Digests bound the time, to 10 s for a small state and to 64 comparisons for a very large one. They do not close the gap.

**A fix is left to try.** A replica could serve a slice, and a leader give an answer, only once a majority has reported the same checksum of what that entry did.
That costs one more round trip for every record, and has not been built. If most replicas are wrong in the same way, as after a bug that they all have, no node can tell.

**Test.** `known_issue_a_replica_that_has_diverged_serves_until_digests_are_compared` in `crates/log/tests/cluster/wrong_state.rs`.
