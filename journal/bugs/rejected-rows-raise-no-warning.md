# Rejected rows raised no warning

**Found by** the independent test as a user on 2027-01-08. The case is `rejected-rows-raise-no-warning`.

**How it showed.** A SQL job rejected 100 of 101 rows as late, and another all its rows for a failed cast. `status` said nothing, and `tagline_task_rejects_total` stayed at 0. A sink with `--rejects` was as silent.

**Cause.** Only a source's decoder counted rejects.

**Fix.** SQL's rejects pass `Stream::counted_as_rejects`, in whichever stage they arise. The warning names the stream of rejects and quotes no value, since a row may come from several streams with different readers. A sink's task reports its input and its rejects as a job's does.

**Test.** `rejected_rows_are_warned_of_in_whichever_stage_they_fail`, and `test_rejects_are_counted_and_warned_of` in tests/postgres.
