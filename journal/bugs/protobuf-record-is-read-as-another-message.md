# A Protobuf refund was read as a sale

Fixed. It was found by the tester of data formats and connectors, and the case is [`protobuf-record-is-read-as-another-message`](../../tests/cases/protobuf-record-is-read-as-another-message).

**How it showed.** The messages were nested in one that has a map before them. A refund of 200 became a sale of 200, with no reject.

**The cause.** For Confluent, a text's `map` takes no index before the declared messages. We counted the compiler's entries, and gave a text and a descriptor one id although their indexes differed.

**The fix.** A text's entries come last. A schema's identity includes its numbering, and each form is converted to the other with the same indexes (`registry/src/canonical/numbering.rs`). Stored digests stay as they were, so that old schemas are found, and the identity is indexed beside them.

**The test** is `a_protobuf_id_stands_for_one_numbering_of_messages_in_either_form` in `crates/registry/src/tests.rs`.

**The cost, and what is left.** The first fix renumbered stored texts too, and a tester showed that an upgrade then read Python's stored charges as refunds. The bytes cannot tell which was meant, so each schema now records its numbering, and one that was stored before format 23 keeps the compiler's. Java's records under such an id are still misread. A Rust job may not write a message that has two numberings.

**Why the old ids cannot be cured (KI-143).** Take a message with a map, and then the messages `Sale` and `Refund`. The index 1 is Python's `Sale` and Java's `Refund`. Release 0.6.0 gave both clients one id, and two messages with like fields give the same bytes. So the same record needs two readings, and nothing that is stored names its client.
Giving the same text a new id after the upgrade would help only later records of Java's producers that restart. It would also become the subject's latest version, under which a Python producer with `use.latest.version` would begin to be misread. So that step is left to the operator.
