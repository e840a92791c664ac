# Behind a pooler, a busy sink missed that Postgres had lost commits

**Found by** the independent test of clients and connectors on 2027-01-09.

**How it showed.** Postgres crashed and lost a partition's last commits, while PgBouncer kept the sink's connection open. That partition was then quiet and another was busy.
The sink showed no lag, and let the lost records expire.

**Cause.** A transaction checks only the offsets that it moves. The sink compared all of them only when it was idle, yet each commit let its holds advance.

**Fix.** It compares all offsets every two seconds, busy or not, and its holds go by that check alone.

**Test.** `test_a_busy_sink_notices_that_a_quiet_partitions_commits_are_lost_although_its_connection_lives`.

**Cost.** A busy task makes one more query every two seconds, and holds records up to that much longer.
