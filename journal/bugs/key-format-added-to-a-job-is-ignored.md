# A key format that was added to a job was ignored

**Found by** an independent test of SQL's fixes on 2027-01-09. The case is `key-format-added-to-a-job-is-ignored`.

**How it showed.** A statement with an added `key.format` resumed its job, which went on without it.

**Cause.** A new job got a plan of the first version if that meant the same, and then passed for an old job whose option had been dropped.

**Fix.** New jobs always get the second version, so the changed statement is refused.

**Test.** `a_new_job_is_not_resumed_with_another_key_format`.
