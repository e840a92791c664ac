# A sink overlooked partitions that a restore had undone

**Found by** the independent test of the operator's tools on 2027-01-10. Its case is `sink-overlooks-partitions-that-a-restore-undid`.

**How it showed.** A stream gained a partition after its backup. After the restore and the manual's statements, the table had 250 rows for 200 orders.

**Cause.** A task loaded only the cursors of the partitions that it had. The others got no `resume_offset`, so the manual's `DELETE` passed their rows over.

**Fix.** Each task also loads its share of the cursors of partitions that the stream lacks, names their offsets, and proposes a cut of 0 (`check_owners`). It ignores those of its own cluster, because a task of a removed sink could otherwise propose to delete its successor's rows.

**A sibling,** found by reading in the same test. A partition that was added while the sink was removed counted as new to the table, and so began at its oldest record, whatever retention had taken.
It now begins at offset 0 if it was trimmed beyond the stamp at which the table began to be filled, so the sink stops and names what is missing. To ask only whether the table has other partitions would have stopped the second task of every new sink.
Its test is `test_it_stops_if_a_partition_that_was_added_in_its_absence_has_lost_records`.

**Test.** `test_the_cut_takes_all_rows_of_a_partition_that_the_backup_lacks`.
