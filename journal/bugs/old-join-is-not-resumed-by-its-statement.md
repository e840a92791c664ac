# An old job with a plain join was not resumed by its statement

**Found by** an independent test of fixes on 2027-01-09, as `old-join-is-not-resumed-by-its-statement`, which is its test.

**Cause.** A join on equal keys alone has an `AND` of nothing as its condition. [Deriving the last release's plan](old-jobs-statement-no-longer-resumes-it.md) folded that, which the release had not.

**Fix.** It no longer folds `AND`.

**What remains.** An old job's statement is still refused if a corrected constant is part of a pattern, or is a date plus days that is cast to text. The refusal names the command that resumes the job.
