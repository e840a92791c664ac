# Clocks that all run fast age records early (open)

**How it showed.** In [the audit](../audit.md), both clocks of a one-node cluster were moved three hours ahead, in steps of two seconds. All 20 records of a stream with an hour's retention were gone within 46 real seconds.
That breaks B13 and L13 of [the promises](../../audit/PROMISES.md). There is no case, but `pass_time` in `tests/cases/idle_producers.py` moves the clocks in the same way.

**Cause.** Records, groups' offsets and idle producers age by the shard's uptime. That advances as far as the leader's monotonic clock and most wall clocks agree, [leaving out gaps](one-monotonic-clock-jumps.md) of over three seconds.

**Why no fix is possible.** Take two runs. In one, every clock that the nodes can read is fast by the same factor. In the other the clocks are right, and the machines are slower by that factor.
The nodes read and receive the same in both. Retention must delete in the second, so it deletes in the first. Only a source of time outside the nodes would tell them apart, and a producer's timestamps cannot be trusted as one.

**Test.** `known_issue_clocks_that_all_run_fast_age_records_early` in `crates/node/src/replica/clock/elapsed.rs`.
