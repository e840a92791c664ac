# A tombstone missed a bytea key with backslashes

It was found by an independent test of clients and connectors on 2027-01-09, by a model that had not written the code. Its case is `tombstone-misses-a-bytea-key-with-backslashes`.
A record's key and field were both `a\\b`, and its tombstone deleted nothing.

**Cause.** Postgres unescaped the field, but a plain key was sent byte for byte unless it was in hex.

**Fix.** A field that has the same text as its record's key is read as that key is. The first fix went the other way, and unescaped plain keys.
A second tester's case, `bytea-keys-with-backslashes-collide`, showed that `a\b` and `a\\b` then named one row (`test_keys_of_bytes_that_differ_by_a_backslash_name_different_rows`).
The first tester also saw that a time in ISO's basic form, such as `20270104T100000`, was read in the server's zone. It is now in UTC.

**Tests.** `test_a_tombstone_names_bytes_as_its_rows_field_did` and `test_a_time_without_an_offset_is_in_utc_whatever_the_sessions_zone`.
