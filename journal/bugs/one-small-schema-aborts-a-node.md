# A Protobuf schema of 9 KB ended a node

Fixed. It was found by the tester of limits, and the case is [`one-small-schema-aborts-a-node`](../../tests/cases/one-small-schema-aborts-a-node).

**How it showed.** A user who could only read one stream asked whether a schema was compatible. Its option nested 3,000 deep, and two requests ended two nodes with a stack overflow.

**The cause.** protox bounds the nesting of messages, but not that of an option's value or name.

**The fix.** One linear scan (`schema/src/protobuf/scan.rs`) comes before any parser. It refuses over 64 levels of brackets or dots, and a descriptor that has an option still in text. Readers never interpret options at all. A larger stack would only have moved the limit.

**The test** is `deep_options_and_long_names_are_refused_before_the_library_sees_them` in `crates/schema/src/tests/parsing.rs`.
