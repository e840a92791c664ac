# A shorter time to live freed no state

**Found by** the review of limits, on real processes.

**How it showed.** 46 s after the time went from 36 hours to 5 s, lookups found 20 of 20 old keys, and the state still had all of its 8,762 KiB.

**Cause.** A key's timer was set once, by the time that held then.

**Fix.** Expiry sets no timer further than its time to live beyond the watermark. A task fires any timer that is further, as a chore (`Timers::keep_within`). The key then goes, or gets a new timer. Nothing new is stored.

**Turned down.** A walk through all keys would need a record of the earlier time, and would fetch all state at a takeover.

**Cost.** A key whose row is ahead of the watermark has one more firing of its timer.

**Test.** `a_shorter_time_frees_the_state_that_was_written_under_the_longer_one` in `crates/sql/tests/sql/expiry.rs`, and the case of this name.
