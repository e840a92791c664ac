# A bad record stopped a sink that had rejects

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `bad-record-stops-a-sink-with-rejects`. Deeply nested JSON, bad
text for `hstore`, and a trigger's own error code each stopped the sink for good.

**Cause.** A row was blamed only for a short list of codes.

**Fix.** A value that Postgres cannot parse is the row's fault whatever the code, and so is a `RAISE EXCEPTION` or a policy's refusal. Other stops of the kind
went with it: appends under row-level security use `INSERT`, an update leaves out an identity that is `GENERATED ALWAYS` and checks that it is unchanged, and a
`DEFERRABLE` key is refused at creation. An update whose unused default breaks a check is tried as a plain `UPDATE`.

**Test.** `test_a_bad_value_or_a_triggers_refusal_rejects_its_record_whatever_the_code`, and the others in tests/postgres/test_blame.py.
