# A window over another job's output never closed

**Found by** the independent test of SQL on 2027-01-08, by reading. A run confirmed it: four of eight partitions got no record.

**Cause.** After a shuffle, each task appends records without keys to only one of its partitions. A window waits for all of them.

**Options.** Spreading the records would lose each key's order, and spreading by key would still leave partitions empty if there are few keys. A default idle timeout would reject punctual rows in silence.

**Fix.** A new job or a `SELECT` is refused if a SQL job that writes its input is sure to leave a partition empty. The refusal names the idle timeout. A partition that only happens to be quiet holds windows back like any other, and `status` warns of it.

**Test.** `a_window_that_would_wait_for_ever_for_a_job_without_event_time_is_refused`.

Since format 22, a job with windows [announces its watermark](../chained-jobs.md), and only the others need the refusal.
