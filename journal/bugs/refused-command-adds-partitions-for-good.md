# A refused command added partitions for good

**Found by** an independent test of the commands, by a model that had not written the code. Its case is `refused-command-adds-partitions-for-good`.

**How it showed.** `stream alter` and `job start` failed over another option, and left a stream with more partitions.

**Cause.** Each makes several edits, and the later ones were judged only after the stream had grown.

**Fix.** They judge the later edits against a copy of the catalog first. The edits are still sent one by one, so another operator's edit in between can cause a late refusal.

**Test.** `a_refused_command_adds_no_partitions`, in `crates/tagline/tests/control/job_commands.rs`.
