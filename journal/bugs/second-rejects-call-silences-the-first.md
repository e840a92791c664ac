# A second call of `rejects` silenced the first

**Found by** an independent test of jobs in Rust, by a model that had not written the code. The case is `second-rejects-call-silences-the-first`.

**How it showed.** A job called `job.rejects()` twice. For three bad records the first output had no row and the second had three, with no error.

**Cause.** Every call handed out the same outlet, and an outlet has one consumer, so the last consumer replaced the others.

**Fix.** Each call gets a stream of its own, and every reject is copied to all of them.

**Test.** `every_call_of_rejects_gets_each_bad_record` in `crates/stream/tests/jobs/operators.rs`.
