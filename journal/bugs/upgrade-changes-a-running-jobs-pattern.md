# An upgrade changed what an old job's pattern matches

**Found by** the review of operations.

**How it showed.** A filter from 0.5.0 with `(?i)münchen` stopped matching `MÜNCHEN` when its worker was upgraded, and `^\p{Alpha}+$` passed 1 of 4 cities.

**Cause.** Every stored pattern that Java's syntax accepts was given Java's meaning.

**Fix.** In a job whose state does not depend on a corrected function, a pattern keeps Rust's meaning if it has named classes, word boundaries, set operations, or flags beside letters outside ASCII. Such a job that has run under 0.6.0 goes back to what its author wrote.

**Options that were not taken.** Deleting the correction altogether would break jobs whose state 0.6.0 has converted by Java's meaning, since their retractions would no longer match their rows. Such jobs are therefore still converted.

**Tests.** `sql/tests/sql/stored_plans.rs`, and the case of this name.
