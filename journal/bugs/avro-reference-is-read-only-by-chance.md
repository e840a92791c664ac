# Clicks with nested Avro references were rejected by the order of a hash map

Fixed. It was found by the tester of data formats and connectors, and the case is [`avro-reference-is-read-only-by-chance`](../../tests/cases/avro-reference-is-read-only-by-chance).

**How it showed.** A reference used an enum that another reference defines inside a record. Of 200 clicks, 115, 71 and 112 were charged.

**The cause.** The library parsed references in a `HashMap`'s order, and a task kept its failure.

**The fix.** Our parser takes them in order, and resolves what was mentioned too early at the end. [Why the parsers are our own](../schema-parsers.md) has the options.

**The test** is `an_avro_reference_may_use_a_type_that_is_defined_within_another` in `crates/schema/src/tests/parsing.rs`.
