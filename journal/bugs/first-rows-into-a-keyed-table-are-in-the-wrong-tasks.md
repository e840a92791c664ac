# The first rows of a key were kept in the wrong tasks

**Found by** the review of SQL, on real processes.

**How it showed.** Lookups found 19 of 60 rows of a table whose key has two columns, and a rescale failed.

**Cause.** The first rows by `PROCTIME()` are shuffled by their keys' values. The sink took them for shuffled by their records' keys, which is the same only for one integer or text.

**Fix.** The fourth version of plans shuffles again unless the two are the same. A replacement of an old job drops the misplaced rows, and keeps the rest.

**Cost.** One more stage for such a query.

**Test.** `the_first_rows_of_a_key_of_two_columns_are_found_before_and_after_a_rescale` in `crates/sql/tests/sql/stacked.rs` and the test after it, and the case of this name.
