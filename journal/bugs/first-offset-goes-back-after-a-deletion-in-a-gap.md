# After a restore, the first offset is below what `DeleteRecords` confirmed (open)

**Found by** an independent test of the operator's tools, through the checker of clients' histories.

**How it shows.** A backup ends at offset 100. After the restore, a client deletes up to its old offset 150, which is now in the gap. The answer says 150, and `ListOffsets` then gives 100.
The right records are deleted, and all others can be read.

**Cause.** It was not traced. `ListOffsets` gives the near side of a gap on purpose, and `DeleteRecords` seems to repeat the offset that it was given. No fix was tried.

**Test.** The case `first-offset-goes-back-after-a-deletion-in-a-gap` is expected to fail.
