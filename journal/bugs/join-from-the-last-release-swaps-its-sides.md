# A join of format 20 could swap its sides

**Who found it.** An independent test of the fixes found it on 2027-01-09, with the case `join-from-the-last-release-swaps-its-sides`.

**How it showed.** After the upgrade, held views were taken for buys.

**Cause.** Without a recorded wiring, only the order of states was compared.

**Fix.** The old wiring is derived from the running version, if the program lists it. If it does not, a job that joins two streams of one type is refused. Recording the wiring at an unchanged upgrade would have restarted the tasks, and replaced the release to roll back to.

**Test.** `a_job_without_a_record_is_judged_by_its_present_code_where_its_shape_leaves_doubt`.
