# The simulator's time checker missed that time had been set far back between two records

**How it showed.** `simulate restore --seed 171701037367532` failed with "time goes back": two neighbouring records were logged 595 ms in the wrong order.

**Cause.** The checker was wrong, and the log was right. Between the two records an operator accepted a clock that was 15 hours behind. Then the leader's wall
clock was put nearly right, just after its monotonic clock had leapt too. That looks like a suspension, so the log followed without an operator. Its time went
back only at the acceptance. The checker saw only records, and excused a small step back only if a second acceptance had brought the time forward.

**Fix.** The simulator notes each time to which a replica sets its shard's time back. Such a low stands in for a record between the two: the step down to it must be
excused by an acceptance, by the same rule as before, and the later record must not be below it. An acceptance that was not seen to take effect excuses no more than it did.

**Test.** `a_time_that_was_seen_to_be_set_far_back_may_come_forward_without_an_operator` in `crates/sim/src/check/time.rs`.

**Cost.** None.
