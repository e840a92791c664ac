# A replay was refused although its whole period was retained

**Found by** an independent test of the core on 2027-01-09. Its case is `replay-is-refused-for-a-quiet-partition`.

**How it showed.** A seldom-written partition had one record that had expired, and a new one. Every `--from` before the new record was refused.

**Cause.** Retention trimmed up to just before the first record that it kept, even where that removed nothing. A replay takes the trim point for the time of the last record that has gone.

**Fix.** If everything before the first kept record is deleted already, a trim ends with the last slice that it removes, and none is made if there is no such slice. That takes one search, whose result is remembered.

**What remains.** A trim by size still ends just before the first record that it keeps, so a replay from within the pause before that record is refused.

**Test.** `a_trim_of_deleted_records_does_not_reach_into_the_quiet_spell_after_them`, in `crates/controller/src/retention/round/tests.rs`.
