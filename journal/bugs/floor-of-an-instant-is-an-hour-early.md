# FLOOR of an instant was an hour early

**Found by** the review of SQL, on real processes.

**How it showed.** In New York, `FLOOR(ts TO MINUTE)` of 06:30:10 UTC on 1 November 2026 was 05:30 UTC.

**Cause.** It went to local time and back, and took the earlier of two instants.

**Fix.** For hours and less, the instant moves by as much as its local time does. A job that runs already keeps its plan until it is replaced.

**Test.** `an_instant_is_rounded_within_an_hour_that_comes_twice` in `crates/sql/tests/sql/values.rs`, and the case of this name.
