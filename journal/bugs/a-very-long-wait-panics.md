# `job upgrade --wait 500000000000y` panicked

**Cause.** The command added the wait to the present instant, which overflowed. `job rollback` did the same. `settings --heal-after` cut its milliseconds to 64 bits, so a very long time could become a short one.

**Fix.** The commands compare the time that has passed with the wait, and the setting saturates. The other options that take a time were already safe. A job's own parameters were not examined.

**Test.** `a_time_that_no_clock_reaches_is_taken_for_never` in `tagline/tests/control/waits.rs`.
