# One followed schema made a task panic at each start

Fixed. It was found by the tester of data formats and connectors, and the case is [`one-followed-schema-stalls-billing`](../../tests/cases/one-followed-schema-stalls-billing).

**How it showed.** A record's default was null, and a field in it had the attribute `"size": "large"`. No later click was charged in 40 s.

**The cause.** `apache-avro` panicked while it worded an error about a default, which no reader uses.

**The fix.** Our parser reads Avro. A panic in protox, which only the registry and writers still call, is caught and becomes an error. Our fuzz test found one more panic, on a map's entry without a value, and that is refused.

**The test** is `what_changes_no_byte_of_avro_stops_at_most_a_registration` in `crates/schema/src/tests/parsing.rs`, and `crates/schema/src/tests/fuzz.rs`.
