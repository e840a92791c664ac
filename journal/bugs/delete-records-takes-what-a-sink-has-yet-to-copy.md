# DeleteRecords took what a sink had yet to copy

**Found by** the independent test of clients and connectors on 2027-01-10. Its case is `delete-records-takes-what-a-sink-has-yet-to-copy`.

**How it showed.** A sink had copied 10 records of a batch of 100. A deletion below offset 90 succeeded, and 80 acknowledged records never reached the table.

**Cause.** Only the slices that went whole were compared with the holds. The offset also hides the first part of the next slice.

**Fix.** A slice that the offset splits counts too.

**Test.** `test_no_deletion_hides_the_rest_of_a_batch_that_it_has_begun`.

**Cost.** No part of the last batch that a sink has copied can be deleted, since the sink holds that batch.
