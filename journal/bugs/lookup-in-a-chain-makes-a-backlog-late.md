# A lookup in a chain made a backlog late

**Found by** the review of SQL, on real processes.

**How it showed.** Behind a job that only looked rows up by `PROCTIME()`, a reader rejected 990 punctual rows, and 20 of 21 windows were short.

**Cause.** A job announces its age only if all its inputs are timed by the log. A table's input never is, although it gives no row its time.

**Fix.** From format 23 on, tables are left out of that test.

**What failed.** The first fix did not wait for the format. A test of rolling upgrades (`windows-behind-a-lookup-stand-still-in-a-rolling-upgrade`) showed that old and new tasks then announce by different measures, and that their reader's windows stand still.

**Test.** `a_job_without_event_time_keeps_the_backlog_of_its_input_from_making_rows_late` in `crates/sql/tests/sql/chains.rs`, and the case of this name.
