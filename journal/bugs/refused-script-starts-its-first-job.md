# A refused script started its first job

**Found by** an independent test of SQL, by a model that had not written the code. Its case is `refused-script-starts-its-first-job`.

**How it showed.** A script exited with an error about its second INSERT, while its first job was writing rows.

**Cause.** Names and clashes were checked one statement at a time, as each job started.

**Fix.** All of a script's jobs are first started in a copy of the catalog.

**Test.** `a_script_whose_second_insert_is_refused_starts_no_job`, in `crates/tagline/tests/control/job_commands.rs`.
