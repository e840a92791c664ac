# A sink stopped for good at survivors that were given up

A [review](../reviews/compaction-and-sinks.md) found it by reading. A new sink failed with "partition 0 has lost records", and printed no statement.

**Cause.** It took every compacted offset for retained. It also dropped the rows that it had read before a gap, so its cursor did not get there.

**Fix.** It commits those rows, and on taking over looks for the first survivor from its cursor on. It then names the loss and prints its statement, as for any
other.

**Test.** The case `sink-stops-for-good-at-given-up-survivors`.
