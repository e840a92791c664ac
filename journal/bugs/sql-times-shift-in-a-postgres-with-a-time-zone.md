# SQL's times shifted in a Postgres with a time zone

It was found by the independent test of everyday use on 2027-01-08, as the case `sql-times-shift-in-a-postgres-with-a-time-zone`. In New York's zone every time
landed hours late, and two windows became one row.

**Cause.** SQL writes its times in UTC with no offset, and Postgres reads those in the session's zone.

**Fix.** The sink marks a time of ISO 8601 that has no offset as UTC. Setting the session's zone would also have changed the table's defaults and triggers.

**Test.** `test_a_time_without_an_offset_is_in_utc_whatever_the_sessions_zone`.
