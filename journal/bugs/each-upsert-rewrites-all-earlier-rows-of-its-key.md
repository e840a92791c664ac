# Each upsert logged all earlier rows of its key again

**Found by** the independent test of size and load on 2027-01-08, as `each-upsert-rewrites-all-earlier-rows-of-its-key`.

**How it showed.** After 20,000 readings for each of five meters, 1,000 more had the job log 894 MiB.

**Cause.** The rows that a newer one hides were one value for each key, which was logged whole at each change.

**Fix.** Only the newest 16 stay in that value. Older ones are entries of their own in an [annex](../annexes.md), with an index by their hashes (`sql/src/run/hidden_rows.rs`).

**Test.** `rows_that_share_a_primary_key_and_are_mostly_alike`, in `sql/tests/sql/hot_keys.rs`.
