# Avro schemas that Java takes lost every click

Fixed. It was found by the tester of data formats and connectors, and the case is [`followed-avro-schemas-lose-clicks`](../../tests/cases/followed-avro-schemas-lose-clicks).

**How it showed.** With an empty default for a uuid, a null `doc`, an umlaut or a hyphen in a name, 0 of 25 clicks were charged.

**The cause.** One library call both validated and compiled.

**The fix.** The parser fails only if a schema does not say what a record's bytes are. It notes any other breach, and that refuses only a new registration. [Why the parsers are our own](../schema-parsers.md) has the options.

**The test** is `what_changes_no_byte_of_avro_stops_at_most_a_registration` in `crates/schema/src/tests/parsing.rs`.

**The cost, and what is left.** A new schema's defaults are checked only for their kind of JSON, and not in depth.
A tester showed that a new node could register a schema whose clicks an old worker then rejected. So in format 22 the registry also asks the old library (`registry/src/format_22.rs`).
