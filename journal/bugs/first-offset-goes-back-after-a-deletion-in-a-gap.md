# After a restore, the first offset was below what `DeleteRecords` confirmed

**Found by** an independent test of the operator's tools, through the checker of clients' histories.

**How it showed.** A backup ends at offset 100. After the restore, a client deletes up to its old offset 150, which is now in the gap. The answer says 150, and `ListOffsets` then gives 100.
The right records are deleted, and all others can be read.

**Cause.** `ListOffsets` gives the near side of a gap on purpose, while `DeleteRecords` repeated the offset that it was given.

**Fix.** `DeleteRecords` gives the near side too. A client may then be confirmed a lower offset than it asked for, but no record lies between the two.

**Tests.** `a_deletion_in_a_gap_confirms_the_first_offset_that_is_then_listed`, and the case `first-offset-goes-back-after-a-deletion-in-a-gap`.
