# A moved partition forgot its first offset

**Found by** the independent test of Kafka clients on 2027-01-08. Its case is `moved-partition-forgets-its-first-offset`.

**How it showed.** After DeleteRecords and a move, fetches gave 0 as the log start, and one returned 30 deleted records.

**Cause.** The tail cache asked only the partition's present shard.

**Fix.** A read below the offset at which the partition arrived surveys all its homes, and a fetch names no start while that may be on an earlier one. DeleteRecords was also left to the partition's leader, so that its cache would learn of it. That was [undone](delete-records-fails-after-a-move.md).

**Test.** `a_moved_partition_serves_no_deleted_record_and_names_no_start_that_is_gone`.
