# Input that is sent again after a restore is late

**Found by** a test of the operator's tools. The case is [`input-that-is-sent-again-after-a-restore-is-late`](../../tests/cases/input-that-is-sent-again-after-a-restore-is-late).

**How it showed.** A query had an idle timeout, and the resend began later than that after the restore. All 50 rows were rejected as late.

**Cause.** Idleness goes by age, which runs as soon as the restored nodes do.

**Fix.** From format 23 on, a restored shard remembers which jobs the backup had, and says whether their inputs have been written since. Until one has, the job's ticks say so, and no partition counts as idle.
Sources that the log times are exempt, since none of their events can be late.

**What was rejected.** To know those jobs by their stored ticks missed a young job, as the case showed. To stop age itself would also stop joins to tables, refunds and windows by the log's time. To wait for a record in each partition would let a quiet one hold windows back for ever, which is what the timeout is there to prevent.

**Tests.** The case, and `after_a_restore_the_timeout_starts_with_the_jobs_first_record`.

**Cost.** A restored job that gets no record at all closes no window by its idle timeout.

**What is left.** Once the first record has come, each other partition has only the timeout to get its own. Only an operator could say when the input is complete.
