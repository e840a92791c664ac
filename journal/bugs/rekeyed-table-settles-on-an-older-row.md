# A table with another key settled on an older row

**Found by** the independent test of SQL on 2027-01-08. The case is `rekeyed-table-settles-on-an-older-row`.

**How it showed.** Orders with a primary key were upserted by customer. With 9 tasks and no fault, 37 of 50 customers kept an order that was not their last.

**Cause.** The rows passed a shuffle by their own key first, and the last to arrive from those tasks won.

**Fix.** Each row carries its record's time, partition and offset, and the writing task keeps a key's rows in that order. A job that is already running has rows without those in its state, and goes on as it did.

**Test.** `a_keyed_table_that_gets_another_key_settles_on_the_rows_that_were_logged_last`.
