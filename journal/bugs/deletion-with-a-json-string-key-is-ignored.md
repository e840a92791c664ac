# A deletion with a JSON string as its key was ignored

**Found by** the independent test of SQL on 2027-01-08. The case is `deletion-with-a-json-string-key-is-ignored`.

**How it showed.** With `'key.format' = 'json'`, the tombstone of `"ann"` deleted nothing, and gave no reject.

**Cause.** The option did not reach the plan, and the reader took the quotes for part of the text.

**Fix.** The plan has the declared format, and `tagline_batch::read_key` goes by it. With no format, such a key is rejected.
Always removing the quotes would have deleted the wrong row where the text itself has quotes. Changing how jobs write such keys would have left two keys for one row in compacted streams.
So a job keeps the bytes, and adds a header where they could pass for JSON.

**Test.** `a_deletions_key_is_read_in_the_format_that_is_declared` and `one_job_reads_any_key_that_another_has_deleted`.
