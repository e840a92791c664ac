# `log explain` named records from before a replay's period

**Found by** a test of the operator's tools.

**How it showed.** A job that was started `--from` a time took its first record at offset 100. The explanation of its first commit said that it had read from 0.

**Cause.** A task passes over the earlier records, and its markers hold only how far it has come.

**Fix.** If the first record of a range was logged before the job's `--from`, the first offset is given as unknown (`dataflow/src/inspect/explain.rs`).
A range also ended with the records that were passed over after `--until`. It is now cut at the first of those, which a binary search over offsets finds, because the log indexes only producers' times.

**Test.** `an_explanation_names_no_record_from_before_a_replays_period` and `an_explanation_names_no_record_from_after_a_replays_period` in `crates/tagline/tests/control/inspection.rs`.

**Cost.** Explaining a replay's output takes one more seek for each input, and with `--until` one for each halving of its range.
