# A sink copied again a stream that a restore had undone

**Found by** the independent test of the operator's tools on 2027-01-10. Its case is `sink-copies-again-a-stream-that-a-restore-undid`.

**How it showed.** A stream and its sink were created after a backup, and again after its restore. The table had 200 rows for 100 orders, and nothing said so.

**Cause.** A table's cursors go by the stream's name, first cluster and space. A restore gives out spaces again, so the earlier cursors were found only if the stream got the same one.

**Fix.** A task stops at cursors of another cluster for another stream of the same name and first cluster (`check_no_undone_stream`). One in a higher space was certainly undone. One in a lower space may have been deleted before the backup, so it counts only until the new stream is first copied.

Proposing a cut of 0 was rejected. The manual's `DELETE` would then take the rows of a namesake that had been deleted on purpose.

**Test.** `test_a_stream_that_is_made_again_in_another_space_waits_for_the_operator`.

**Cost.** After a restore, the first sink of a stream asks once for a statement even if its namesake was deleted before the backup.
