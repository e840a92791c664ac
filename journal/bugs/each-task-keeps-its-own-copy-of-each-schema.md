# Each task kept its own copy of each schema

Fixed. It was found by the tester of limits, and the case is [`each-task-keeps-its-own-copy-of-each-schema`](../../tests/cases/each-task-keeps-its-own-copy-of-each-schema).

**How it showed.** With 100 tasks and 40 versions of a wide schema, a worker with `--memory 300MiB` went from 68 to 1,267 MiB.

**The cause.** Each feed of each task compiled what it met.

**The fix.** A process has one decoder for equal texts, for as long as any reader holds it (`schema/src/texts.rs`). The worker now stays at 142 MiB. The table goes by texts and not by ids, since one process may meet several registries.

**The test** is `readers_of_one_schema_share_its_tables` in that file.
