# Beside an idle timeout, a lookup read another table

**Found by** an independent test of sinks and lookups, by a model that had not written the code. The case is `idle-timeout-makes-lookups-read-another-table`.

**How it showed.** A lookup in `counts` gave the value that `costs` had for the key, and other keys were not found.

**Cause.** Lookups number a changelog's stores from the job's shape, by the rule that was [wrong for the table of an idle timeout](dropping-an-idle-timeout-mixes-up-state.md).

**Fix.** Lookups and upgrades share one corrected function, `first_history`.

**Test.** `a_lookup_beside_an_idle_timeout_reads_the_table_that_it_names` in `crates/stream/tests/jobs/idleness.rs`.
