# A parameter in minutes was read as months

**Found by** reading, when SQL's `SET` came to refuse the same unit.

**How it showed.** `job upgrade --param state-ttl=30M` kept state for 30 months. Flink takes that unit for minutes. Every other duration of a command, such as a stream's retention or billing's grace, was read alike.

**Cause.** Each place called `humantime`, whose `M` is a month, and only two of them checked for that unit first.

**Fix.** One function reads the durations that people type (`dataflow/src/duration_text.rs`). A parameter has no declared type, so `job start` and `job upgrade` refuse the unit where the job shows that it has read the value as that many months. That covers a job's own types, and leaves a size such as `30M` alone.

**An option that was not taken.** Refusing it in `Job::duration` would stop a job that has stored such a value.

**Test.** `a_parameter_in_minutes_or_months_is_refused_when_it_is_typed_and_kept_when_it_is_stored` in `sql/tests/sql/expiry.rs`.

**Cost.** A script that means months must write `months`. The options of the benchmarks and of `chaos` still take the unit.
