# A deleted row of an expiring join returned

**Found by** the work on expiry's other faults, and listed as KI-120.

**How it showed.** With a time to live of a minute, a row came at 0 s, was paired at 50 s, came again with another value at 70 s, and was deleted at 80 s. The result then got its first value, and no deletion.

**Cause.** A join forgets a pair with the older of its rows, and the sink kept it for a whole time to live after it was given. It took the next version for a second row of that key, and showed the first again when that went. A top-N of a result that changes did the same to a row that had moved up.

**Fix.** The last join or top-N before such a sink now tells it of each row that it can no longer retract. That is a change with a weight of its own, for which the sink writes no deletion. A join pairs an expired row as it would a retraction, in steps if its key is busy. It begins with format 23, also in jobs that run already.

**Options that were not taken.** Keeping one row for each key in the sink is wrong where a key has several, or where a row moves between two tasks of the join. Giving each pair its deadline changes the shuffled type, and a right row is renewed without its pairs being given again. Refusing the query would take away the join of two keyed tables.

**Tests.** `a_joined_row_that_has_expired_and_come_again_is_deleted_for_good` and the three after it in `sql/tests/sql/expiry.rs`, and the generated `a_row_that_is_deleted_after_it_has_come_again_leaves_no_earlier_version`.

**Cost.** Each pair that expires is computed and shuffled once more.

**The first fix broke a last row.** A test of the fix found that it wrote the next row of such a key, even one that expired in the same instant. So an order that had `arrived` went back to `shipped` for good, with no input.
`expiry_writes_no_earlier_row_over_the_last_one_of_a_key` and the case `expiry-writes-an-earlier-row-over-the-last` show it.

**The second fix was worse.** It forgot all rows of a key with the shown one. A further test found that a later retraction then deleted a key that had live rows, and that 300,000 rows under one key hung a thread.
So a notice now only removes its own row, and writes nothing.

**The third fix.** If the shown row expired before the one behind it, the sink took that one for written, and so did not write a new row that equalled it.
From format 23 on it notes such a key (`sql/src/run/newest_rows.rs`), and writes its next row whatever that is. To write every row that is added would need no state, but would repeat a row each time that a join renews it.
The test is `a_row_that_equals_the_one_behind_an_expired_row_is_written`.
The sink of a table that is given another key needs no such note, since its rows expire in the order in which it shows them.
