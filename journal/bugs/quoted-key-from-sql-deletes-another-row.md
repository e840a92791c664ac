# A quoted key from SQL deleted another row

It was found by the independent test of everyday use on 2027-01-08, as the case `quoted-key-from-sql-deletes-another-row`. When the search `"red shoes"`, in
quotes, left a result, Postgres lost the row `red shoes`.

**Cause.** SQL writes a key of one column as raw text, and the sink took any key that looked like JSON for JSON.

**Fix.** Both use `read_key`. SQL marks a raw key that could pass for JSON with a header, which the sink obeys. A record that an earlier release wrote has no
such header, and is read as before.

**Test.** `test_a_key_from_sql_is_not_taken_for_json`.
