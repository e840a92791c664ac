# A changed filter dropped two counts that were alike

**Found by** the review of SQL and of replacing jobs.

**How it showed.** A job counted views and clicks. A change of their common filter was said to drop the open windows of both.

**Cause.** Operators that compute the same were paired only if they were unchanged, or if there was no choice.

**Fix.** Two are also paired if each shares more streams and conditions with the other than with any rival (`dataflow/src/evolution/pairing.rs`).

**Tests.** `two_windows_that_differ_only_in_their_conditions` in `sql/tests/sql/mutated_replacements.rs`.
