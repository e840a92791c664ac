# `--reprocess` doubled the output of a job that had not changed

**Found by** the review of SQL and of replacing jobs.

**How it showed.** Only one of a script's two statements was changed. The other job passed 101 clicks on as 201 rows.

**Cause.** With `--reprocess`, every job counted as changed.

**Fix.** In a script with several `INSERT`s, a job that has not changed is left alone, and the command says so. That is decided before start offsets are looked up again. From format 23 on, the catalog also records that a job's last change was a reprocessing, so a command that is repeated after an interruption does not reprocess twice.

**Tests.** The case of this name, and `tagline/tests/control/replacements.rs`.

**Cost.** To reprocess an unchanged job twice in a row, remove it and start it with `--reprocess`.
