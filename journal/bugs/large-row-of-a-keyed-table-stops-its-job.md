# A large row of a keyed table stopped its job for good

**Found by** the independent test of SQL on 2027-01-08, as `large-row-of-a-keyed-table-stops-its-job`.

**How it showed.** After one acknowledged record of 4.3 MB, a job that read the table and one that looked rows up in it both panicked again and again.

**Cause.** Such a table's rows are shuffled by their key before the step that rejects large rows, and an event may have only 4 MiB.

**Fix.** The decoder rejects a record whose key and row would not fit an event. As after any bad record, its key keeps the row that it had.

**Test.** `a_row_of_a_keyed_table_that_is_too_large_to_shuffle_is_rejected`, in `sql/tests/sql/hot_keys.rs`.
