# Under expiry, a sum counted a row twice and a top-N kept a dead row

**Found by** the review of older known issues (KI-100).

**How it showed.** Two sums stayed at 195 for orders of 90 and 5. In `expiry-lets-a-dead-row-into-a-top-n`, the top two were two versions of one order.

**Cause.** Nothing is retracted when it expires. An aggregate keeps a row that the table before it has forgotten. A join forgets a pair with the older of its rows, and the next operator only with the newer.

**Fix.** Such queries are refused. `Node::forgetting` in `plan/properties.rs` says for every operator when it forgets what it has given. Jobs that run already go on as they were, and their statements resume them with a warning.

**Turned down.** Retracting at expiry would make a total fall as its rows expire, and leave an idle key with whichever rows went last. Keeping the rows would leave state without a bound although a bound was asked for.

**Left.** If a joined row has expired, comes again and is then deleted, the result's stream can get its earlier version back in place of a deletion. A test in `expiry.rs` that is expected to fail shows it. The sink cannot tell that version from another live row of the key. The join would have to tell the sink of each pair that it forgets.

**Test.** `a_query_that_is_accepted_has_each_row_right_as_soon_as_all_have_come_again` in `crates/sql/tests/sql/expiring_changes.rs`, which excuses nothing, and the case of this name.
