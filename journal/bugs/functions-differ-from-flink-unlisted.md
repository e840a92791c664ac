# Seven expressions differed from Flink

**Found by** the independent test of SQL on 2027-01-08. The case is `functions-differ-from-flink-unlisted`.

**How it showed.** `TO_TIMESTAMP` rejected a bad text, a date plus a day was a timestamp, `\W` and `\<` had Rust's meanings, and three casts from or to text gave other values than Flink 1.20.

**Cause.** They had been compared only with DuckDB.

**Fix.** All seven give Flink's values. A running job keeps its results, since they may be keys of its state or of its records. Its statement must still resume it, so the planner also derives the plan that the last release would have stored.

**Test.** `casts_dates_and_patterns_give_what_flink_gives`, and `an_old_job_is_resumed_by_its_statement_and_writes_what_it_did` with plans that 41a63c04 stored.
