# Protobuf files that protoc takes lost every click

Fixed. It was found by the tester of data formats and connectors, and the case is [`protobuf-that-protoc-takes-loses-clicks`](../../tests/cases/protobuf-that-protoc-takes-loses-clicks).

**How it showed.** With the fields `id` and `_id`, a rule in `confluent.field_meta`, or one of two standard imports, 0 of 25 clicks were charged.

**The cause.** The library compares names without case and underscores, and interprets all options. Our list of standard files was short.

**The fix.** Readers use our own parser, which passes over options and over imports that no field needs. The list has the missing files. [Why the parsers are our own](../schema-parsers.md) has the options.

**The test** is `what_changes_no_byte_of_protobuf_rejects_no_record` in `crates/schema/src/tests/parsing.rs`.

**The cost, and what is left.** A file that only the library refuses can be followed or imported, but still gets 422 as a new registration.
