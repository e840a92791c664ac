# An upgraded job rejected deletions that it took before

**Found by** an independent test of SQL's fixes on 2027-01-09. The case is `upgraded-job-rejects-deletions-that-it-took-before`.

**How it showed.** After an upgrade, jobs of 41a63c04 rejected texts in quotes, and ids from 100 to 999 in a registry's framing.

**Cause.** Their plans have lost the declared format, so the new rules for doubtful keys applied.

**Fix.** A plan of the first version reads those keys as it did. New jobs always get the second version, so the two can be told apart.

**Test.** `an_old_job_takes_the_deletions_that_it_took_before`.
