# An upgraded sink overwrote another hour's row

It was found by a test of that day's fixes on 2027-01-09, as the case `upgraded-sink-overwrites-another-hours-row`, and was in no release. In Berlin's zone, the
update of 10:00 overwrote the row that the last release had made for 11:00.

**Cause.** Times without an offset were now read in UTC, also for tables whose keys had been read in the server's zone.

**Fix.** The database notes when the copying of a stream into a table begins in format 21. Without that note, times and keys are read as before. The note is not
in the sink's plan, because a sink that is created again must read its keys as the earlier one did.

Since format 22, such a table is [converted](../converting-sinks-tables.md).

**Test.** The case, and `tests/postgres/test_conversion.py`.
