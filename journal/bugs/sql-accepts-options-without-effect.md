# SQL accepted options and clauses that had no effect

**Found by** the test `changing_any_option_or_clause_changes_the_job_or_is_refused`, at its first run.

**How it showed.** A table of `upsert-kafka` without a primary key was appended to. Of two values for one option, the first was dropped. `DISTINCT` and `FILTER` among a window function's arguments were ignored.

**Cause.** The planner accepted them, and read none of them.

**Fix.** All are refused.
