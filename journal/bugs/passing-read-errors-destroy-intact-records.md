# Reads that failed for two seconds destroyed intact records

**Found by** the independent test of the log on 2027-01-08. Its case is `passing-read-errors-destroy-intact-records`.

**How it showed.** After two seconds of EIO on all replicas, none of 3,000 records could be read. In `leader-that-cannot-read-keeps-its-lead`, a leader that could read nothing led on for a minute beside two intact replicas.

**Cause.** A page that failed twice was taken for damaged. Its table was rewritten without it, and the intact file was released.

**Fix.** An unreadable page fails the read, and is tried again for 30 s before it counts as damaged. If the manifests cannot be read either, the device has failed as a whole, and the node exits with nothing released.

**Test.** `reads_that_fail_for_a_while_cost_no_slice` and `a_store_that_can_read_nothing_stops_and_loses_nothing`. They were not seen to fail without the fix; the cases were.

**The rest of it.** Pages that failed for over 30 s, or as the store opened, still counted as damaged (`lasting-read-errors-destroy-intact-records`). Now nothing is released because a read failed.

- After 30 s the slices are reported, so that peers supply them, but their table is kept until that has happened or an operator has accepted the loss (`crates/store/src/unreadable.rs`).
  It is tried again every 30 s, and the report is withdrawn if it can be read.
- A cut leaves a slice that it cannot read in its segment.
- A store does not open while it cannot read its write-ahead log. An unreadable last batch looked like a torn one, so acknowledged writes were dropped without a trace.

The tests are `reads_that_fail_for_minutes_cost_no_slice_with_or_without_a_restart`, `a_file_with_a_bad_sector_is_given_up_once_its_slices_have_been_fetched_again`
and `a_last_batch_that_cannot_be_read_fails_the_opening_and_is_not_taken_for_torn`.

**Cost.** A bad sector's repair begins 30 s later. A node with a bad sector in the part of its log that a start replays needs a new or emptied disk.
