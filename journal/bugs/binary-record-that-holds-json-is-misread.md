# A binary record whose one string held JSON became a null row

Fixed. It was found by the tester of data formats and connectors, and the case is [`binary-record-that-holds-json-is-misread`](../../tests/cases/binary-record-that-holds-json-is-misread).

**How it showed.** It happened if the string had 16 bytes in Avro, or 9, 10, 13 or 32 in bare Protobuf.

**The cause.** Those lengths are white space, so the record passed for JSON.

**The fix.** JSON after white space goes by the schema if that decodes it. The memory of ids that had come before JSON is gone too, since it made a verdict depend on earlier records. Letting the schema decide always would have made all framed JSON wait for the registry.

**The test** is `a_string_that_holds_json_is_read_by_its_schema_whatever_its_length` in `crates/schema/src/tests/reader.rs`.

**The cost, and what is left.** JSON behind a schema's id is now checked once more for each record, and not once for each id.
