# An old job's deletions were rejected by its own table

**Found by** an independent test of SQL's fixes on 2027-01-09. The case is `old-jobs-deletions-are-rejected-by-its-own-table`.

**How it showed.** After an upgrade, queries of a table with `'key.format' = 'json'` rejected every deletion that a job of 41a63c04 had written to it.

**Cause.** Such a job goes on writing plain keys, and the new reader insisted on JSON.

**Fix.** A key that cannot be JSON has one reading, and is taken as text.

**Test.** `a_key_that_cannot_be_json_is_the_plain_key_of_an_old_job`.
