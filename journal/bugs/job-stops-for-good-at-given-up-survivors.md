# A new job stops for good at survivors that were given up

This is open. A [review](../reviews/compaction-and-sinks.md) found it by reading, and the case `job-stops-for-good-at-given-up-survivors` shows it.

**Cause.** A job stops at records that were given up, until retention has trimmed them. In a compacted stream that never happens.

**Why it is not fixed.** No fix was built. Passing the gap unasked would give wrong results in silence, which `job-starts-after-lost-records` forbids. A sink has a statement by which an operator
agrees to a loss. A job needs the like, kept in its plan.
