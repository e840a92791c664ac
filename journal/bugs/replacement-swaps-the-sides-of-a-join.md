# A replacement gave each side of a join the other's rows

**Found by** the review of SQL and of replacing jobs.

**How it showed.** `views JOIN clicks` became `clicks JOIN views`, both filters of one stream. 10 of 10 clicks found no view, and 10 views were paired with views.

**Cause.** A side was known by its columns alone.

**Fix.** Each side also has its streams and its conditions (`sql/src/run/identity/feed.rs`). Two sides with the same columns keep their rows only if one is unchanged or keeps a condition that sets it apart, and no such condition crosses over.

**Tests.** `joins` and `joins_of_two_streams` in `sql/tests/sql/mutated_replacements.rs`.
