# An input that was added beside an ended partition held no window open

**Found by** an independent test of the core on 2027-01-09, as `input-added-beside-an-ended-partition-holds-nothing-open`.

**How it showed.** Each window gave rows of 20, 10, 10 and 10, where one of 50 was due.

**Cause.** [The earlier fix](added-input-does-not-hold-windows-open.md) revived only the senders that had no partition, and only once.

**Fix.** Every sender that gets a partition of an added input is revived, with another end of time for each such input.

**Test.** `each_input_that_is_added_beside_ended_partitions_holds_windows_open`.
