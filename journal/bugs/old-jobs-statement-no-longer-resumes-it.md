# An old job's statement no longer resumed it

**Found by** an independent test of SQL's fixes on 2027-01-09. The case is `old-jobs-statement-no-longer-resumes-it`.

**How it showed.** After an upgrade, a job's own script was refused if it had a hint, or a `key.format` that cannot be honoured.

**Cause.** The new refusals came before the job was looked for.

**Fix.** A refused script is planned again without those, and runs if all that it does is to resume jobs of the first version.

**Test.** `a_script_with_a_hint_still_resumes_the_job_that_an_earlier_release_made_of_it`.

**Constants** did the same if their function had been corrected, as in `ROUND(0.285e0, 2)`, because the planner computed them at once. It now leaves such a call in the plan,
and computes it in the former way only to compare with a stored plan. `first-version-plans.txt` has a plan of the last release with five such calls.
