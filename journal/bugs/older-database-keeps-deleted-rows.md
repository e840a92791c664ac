# An older database kept deleted rows

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `older-database-keeps-deleted-rows`. After a failover to an old
replica, the sink went on over tombstones that compaction had removed.

**Cause.** Any cursor among the survivors counted as retained.

**Fix.** The sink stops if a tombstone beyond its cursor has been dropped since the table and the log last agreed. The database keeps that mark, since a new
sink that reconnects halfway through the survivors must not stop. One that appends stops if any record is gone. Dropped tombstones are counted only once the
cluster has format 21.

**Test.** `test_it_stops_if_tombstones_are_gone_that_the_table_needs`, and the one after it.
