# `stream read --key` found no Avro key beside a JSON value

Fixed. It was found by the tester of data formats and connectors, and the case is [`avro-key-beside-json-is-not-found`](../../tests/cases/avro-key-beside-json-is-not-found).

**How it showed.** It found none of the records that SQL had written, and exited 0.

**The cause.** A key was decoded only if its value had a frame.

**The fix.** It is also decoded if a header names its schema, or if the subject `STREAM-key` exists. Decoding every key that looks framed would have made plain binary keys wait for the registry.

**The test** is `test_a_sink_sql_billing_and_a_search_agree_on_generated_rows_and_keys_in_every_format` in `tests/postgres/test_schemas.py`.
