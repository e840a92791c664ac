# A copy in a chain held a backlog's windows open

**Found by** the review of SQL, on real processes.

**How it showed.** A direct reader wrote 20 windows. One behind a plain copy had written 10 to 12 after 40 s.

**Cause.** The copy's one witness was the row that was logged last, which in another job's backlog need not be the latest.

**Fix.** A job that relays gives the last row of each batch of its input as a witness (`announcements/witnesses.rs`).

**Cost.** Such a job decodes its own output once, and each task of a reader decodes up to 512 witnesses for each announcement. Beyond that they are a sample, so the last windows of a large backlog may still wait for the next row.

**Test.** `windows_close_behind_a_copy_although_the_last_rows_of_its_backlog_are_old_ones` in `crates/sql/tests/sql/chains.rs`, and the case of this name.

**A sibling,** which was part of KI-135. A job without a shuffle speaks for the partitions that it never writes, but a second such job did not pass that on, so those partitions held the windows of a third back.
A job with one input now answers each such announcement with one of its own. It does not remember the claim, since the first job may be replaced by one that writes more partitions.
The test is `a_narrow_filter_of_producers_rows_holds_no_window_back_and_makes_no_row_late`. A job with several inputs still passes nothing on.
