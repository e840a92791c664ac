# A Protobuf schema of 200 KB took gigabytes

Fixed. It was found by the tester of limits, and the case is [`one-schema-takes-all-of-a-nodes-memory`](../../tests/cases/one-schema-takes-all-of-a-nodes-memory).

**How it showed.** A package of 100,000 parts, or a long package with 20,000 messages, took a node from 70 MiB past 2.5 GiB in about a second.

**The cause.** The libraries keep a full name for each part of a package and for each type, and only the text's length had a limit.

**The fix.** The scan adds up the full names before they are made, and refuses over 16 MiB. A limit on each name would not have done, since nested names multiply. The nodes now stay under 90 MiB.

**The test** is `deep_options_and_long_names_are_refused_before_the_library_sees_them` in `crates/schema/src/tests/parsing.rs`.
