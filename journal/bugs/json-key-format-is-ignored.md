# The key format json was ignored

**Found by** the independent test of SQL on 2027-01-08. The case is `json-key-format-is-ignored`.

**How it showed.** With `'key.format' = 'json'`, a key of one column was written as `north`.

**Cause.** The option was accepted and dropped.

**Fix.** A new job writes `{"shop":"north"}`. A plan of the first version has no format, so its job goes on writing the keys that its stream has.

**Test.** `a_key_is_written_in_the_format_that_is_declared`.
