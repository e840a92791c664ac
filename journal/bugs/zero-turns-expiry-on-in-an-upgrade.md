# A time to live of zero meant one millisecond

**Found by** the review of SQL, on real processes.

**How it showed.** After `job upgrade --param state-ttl=0`, a count of 10 began again at 1. The tests of clients also saw that `'30M'` was taken for 30 months, where Flink means minutes.

**Cause.** The setting took zero for no expiry, and the parameter raised it to 1 ms.

**Fix.** Zero means for ever in both. SQL refuses the unit `M`. Taking it for minutes would have wiped the state of a job that meant months.

**What failed.** The first fix stored the zero. A test of rolling upgrades (`ttl-of-zero-wipes-state-in-a-rolling-upgrade`) showed that a worker of 0.6.0 then wiped the state. An upgrade now stores 10,000 years.

**Test.** `an_upgrade_to_a_time_of_zero_keeps_state_for_ever` in `crates/sql/tests/sql/expiry.rs` and the test after it, and the case of this name.
