# An update in a SQL join scanned all rows of its key

**Found by** the independent test of size and load on 2027-01-08, as `update-in-a-join-scans-all-rows-of-its-key`.

**How it showed.** Of 400,000 orders in one currency, 2,000 were updated. None was out after 45 s.

**Cause.** A retracted row was found by decoding each row of its key in turn.

**Fix.** On a side that can retract, a key with over 32 rows gets an index by the rows' hashes, in an [annex](../annexes.md) (`sql/src/run/kept_rows.rs`).
Rows that the last release stored are added to it a thousand at each change.

An update of the other side had a fault of its own: all of its pairs were one commit. It now [goes in steps](one-step-makes-a-huge-commit.md), as in an interval join.

**Test.** `updates_in_a_join_of_either_side`, in `sql/tests/sql/hot_keys.rs`.
