# Dropping an idle timeout gave one table another's entries

**Found by** an independent test of sinks and lookups, by a model that had not written the code. The case is `dropping-an-idle-timeout-mixes-up-state`.

**How it showed.** A job's first upgrade removed a source's `idle_timeout`. A count of 5 and a cost of 5,000 came out as 4,001 and 1,000.

**Cause.** Changelogs number their stores. For a state that the new version lacks, the number of stores was worked out from the job's shape, by a rule that gave every table two. The table of an idle timeout has one, so all later stores were shifted.

**Fix.** The rule knows that table. It is now the only rule, for kept states as well, so every upgraded task asserts that it agrees with the stores that the job really has. A job that was already upgraded in this way is not repaired.

**Test.** `other_state_goes_on_when_an_upgrade_drops_an_idle_timeout` in `crates/stream/tests/jobs/idleness.rs`.
