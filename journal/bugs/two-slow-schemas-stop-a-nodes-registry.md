# Two slow schemas stopped a node's registry

Fixed. It was found by the tester of limits, and the case is [`two-slow-schemas-stop-a-nodes-registry`](../../tests/cases/two-slow-schemas-stop-a-nodes-registry).

**How it showed.** After two requests with 8,000 Avro types in a namespace of 400,000 letters, a request for a schema by its id got no answer in 60 s.

**The cause.** Each name was copied in full, and the parsing held the two places for which every read waited too.

**The fix.** Avro's names have the same budget as Protobuf's. A schema is given by its id or version without any place, and so is the id of a text that is offered verbatim. Conversions between Protobuf's two forms have two places of their own.

Fifteen other texts of a megabyte were then tried. Four, each with tens of thousands of errors, took over 25 s, because protox searches all positions for each error. So a file of over 32 KiB now goes to it without positions, and its errors may lack a line.

**The test** is `deep_options_and_long_names_are_refused_before_the_library_sees_them` in `crates/schema/src/tests/parsing.rs`.

**The cost, and what is left.** The registry can keep four cores busy, and not two. Offers that are slow for another reason still delay other offers and lists.
