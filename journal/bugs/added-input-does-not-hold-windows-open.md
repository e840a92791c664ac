# An added input did not hold windows open

**Who found it.** The independent test of jobs in Rust on 2027-01-08 found it, with the case `added-input-does-not-hold-windows-open`.

**How it showed.** A window gave rows of 20, 10, 10 and 10, where one of 50 was due.

**Cause.** A sender without a partition announces the end of time, and receivers kept that when an upgrade gave it one.

**Fix.** Receivers ignore what such a sender announced before (`task/watermarks.rs`).

**Test.** `every_partition_of_an_added_input_holds_open_a_window_whose_old_input_is_narrower`.
