# A bare SELECT passed over given-up records in silence

An independent test of the core found it on 2027-01-09. One of five sales of 100 cents was damaged on every replica, and given up by `tagline recover`. A batch `SELECT SUM(cents)` then printed 400 and succeeded.
A job stopped there, but its error named only restored backups as a cause.

**Cause.** A read of the log passes over such records, and the command never asked whether there were any.

**Fix.** The command fails if a partition that it reads has given-up records that retention has not passed. It asks before it reads, at the end of a batch query, and every second during a streaming one. The job's error now names this cause too.

**Cost.** A batch query makes one more survey. A streaming query that is running when records are given up can print rows until its next survey.

**Test.** The case `select-passes-over-given-up-records`. It waits a fixed time for the store's checkpoint, so it is not in CI.
