# A union of local times and instants filled the wrong windows

**Found by** the review of SQL, on real processes.

**How it showed.** In Tokyo, a row of 20:30 was in the window of 05:00 on the next day.

**Cause.** `UNION ALL` casts a plain `TIMESTAMP` to an instant, which moves it, and still took the column for the row's time.

**Fix.** Such a column is no longer a time, so the window is refused.

**Test.** `a_union_of_local_times_and_instants_has_no_time` in `crates/sql/tests/sql/values.rs`, and the case of this name.
