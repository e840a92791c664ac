# An added window skipped input that read ahead

**Who found it.** The independent test of jobs in Rust on 2027-01-08 found it, with the case `added-window-skips-input-that-reads-ahead`.

**How it showed.** 15,318 of 20,000 orders were never processed, and the task then failed for good.

**Cause.** The window put two inputs in one feed, which went on from the further one's position.

**Fix.** Where feeds may have been merged, each partition goes on from its own position.

**Test.** `an_input_that_reads_ahead_and_is_behind_loses_nothing_when_a_first_window_orders_it`.
