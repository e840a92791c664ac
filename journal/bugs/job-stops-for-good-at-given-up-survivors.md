# A new job stopped for good at survivors that were given up

A [review](../reviews/compaction-and-sinks.md) found it by reading.

**Cause.** A job stops at records that were given up, until retention has trimmed them. In a compacted stream that never happens.

**Fix.** Passing the gap unasked would give wrong results in silence, which `job-starts-after-lost-records` forbids. So the job still stops, and names the parameter by which an operator agrees to the loss,
as a sink names a statement. With `accept-losses`, a task passes the gaps below the offset that it names, and no others.

**Test.** The case `job-stops-for-good-at-given-up-survivors`. It used to expect the job to go on unasked, and now requires both the stop and the way on.
