# A fetch from the middle of a batch could come back empty

**How it showed.** On a loaded machine, `a_read_from_the_middle_of_a_batch_gets_that_batch_from_history_or_from_the_tail` got no records for one of its two partitions, in three runs. A consumer would have fetched again, and lost nothing.

**Cause.** A partition's tail keeps a batch until its readers have had it, but a sweep dropped every batch that *starts* before the offset that was asked for.
If the sweep came while the fetch was reading another partition's history, the batch that the fetch had counted on was gone.

**Fix.** A sweep takes the offset that was asked for back to the start of its batch. A reader that never moves on still holds it for only ten sweeps.

**Test.** `a_batch_waits_as_long_for_a_reader_that_asks_for_its_middle` in `kafka/src/partitions/tail_cache.rs`.

**Cost.** A tail can keep one more batch, within the same limits.
