# An older database doubled the rejects

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `older-database-doubles-rejects`. After a failover that lost
more than `--rewind`, each bad record was rejected again.

**Cause.** The markers that name rejects had been trimmed, and the database's list went back with it.

**Fix.** When its cursors have gone back, a task reads its stream of rejects. Those records stay out of the table. If the table is being filled anew they are
tried again, but not rejected twice.

**Test.** `test_a_reject_is_written_once_and_stays_out_unless_the_table_is_filled_anew`.
