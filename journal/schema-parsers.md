# Why the parsers of schemas are our own

Records are read by tables that our own parsers build from a schema's text. `apache-avro` is now only an oracle in tests and a check during upgrades from format 22, and protox serves only the registry and the writers.

## The problem

One library call served three ends: to validate a new schema, to identify it, and to read its records. So whatever a library disliked lost clicks, although a producer had written them with a schema that its registry took.
Five bugs came of that. Up to two thirds of the clicks were rejected by [the order of a hash map](bugs/avro-reference-is-read-only-by-chance.md), and all of them for [a default](bugs/followed-avro-schemas-lose-clicks.md) or for [two similar names](bugs/protobuf-that-protoc-takes-loses-clicks.md).
Other schemas [overflowed the stack](bugs/deep-avro-references-kill-nodes-and-workers.md) or [caused a panic](bugs/one-followed-schema-stalls-billing.md).

## The options

Only the chosen ones were built. The others were weighed by reading the libraries.

| Option | Verdict |
| --- | --- |
| Strip defaults and docs, and give the rest to `apache-avro` | Its rule for names is set once for a whole process, its parser for one reference after another is private, and it drops `connect.name`. Mending all that in the JSON takes a parser. |
| **Build Avro's table from its JSON** | Chosen. Compatibility and SQL's columns use the same table. |
| Strip options and rename fields, and give the rest to protox | Stripping needs a tokenizer and most of the grammar. The renamed fields would have to be mapped back, and the library would still number a text's messages its own way. |
| **Parse what a `.proto` file says about bytes** | Chosen. It passes over options, ranges and services. A descriptor is decoded by prost, and both forms go through one resolver. |
| Use that parser for the registry too | A digest and a descriptor for clients need the options. So protox stays there, behind a linear scan. |

## How they are checked

`crates/schema/src/tests` has the libraries read the same random records under random schemas. Its `fuzz.rs` damages schemas on a stack of 512 KiB, and requires that whatever a library takes is taken too.
A `.proto` file must give the same table as the library's descriptor of it. `tests/schemas/test_references.py` compares them with protoc and Java's Avro themselves, which [found one fault](bugs/avro-alias-hides-a-type-without-a-namespace.md).
With `FUZZ_SEEDS`, 20,000,000 Avro schemas, 10,000,000 `.proto` texts and 5,000,000 descriptors took about 20 minutes each under a cap of 1 GB, and found nothing.
