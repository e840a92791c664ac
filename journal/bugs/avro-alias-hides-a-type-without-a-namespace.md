# An Avro alias hid a type that has no namespace

**Found by** the comparison with Java's Avro and protoc, `tests/schemas/test_references.py`. It imports generated schemas that those accept, and compares what `stream read` shows with what they read.

**How it showed.** 30 records of 6,000 generated Avro schemas were rejected or misread. No Protobuf file of 6,000 had a fault.

**Cause.** A short name that its namespace lacked was taken for an alias, or for a later type of that namespace. Java takes it for the type without a namespace, as soon as it meets it.

**Fix.** The parser does as Java does, and tries aliases last.

**What the test leaves out.** Avro 1.12.2 prefers the type without a namespace even where the namespace has one of that name. That is against the specification, 1.11.4 and 1.12.0, so the test uses 1.12.0.
Nor does it define a name twice, which 1.12.0 sometimes accepts. Those made 2 and 78 differences.
