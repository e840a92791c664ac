# A chain of Avro references ended nodes and workers

Fixed. It was found by the tester of data formats and connectors, and the case is [`deep-avro-references-kill-nodes-and-workers`](../../tests/cases/deep-avro-references-kill-nodes-and-workers).

**How it showed.** Twelve schemas, each with a reference inside 100 arrays, ended 3 of 3 nodes. With 40 in a followed registry, one record of six bytes ended 3 of 3 workers.

**The cause.** The library descended into a reference that it had not parsed yet, so the depths added up.

**The fix.** Our parser takes one text after another, and a mention is only an index. [Why the parsers are our own](../schema-parsers.md) has the options.

**The test** is `the_depths_of_avros_references_do_not_add_up` in `crates/schema/src/tests/parsing.rs`.
