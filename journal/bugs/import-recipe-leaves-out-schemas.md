# The guide's import left out 50 of 1,050 schemas

Fixed. It was found by the tester of data formats and connectors, and the case is [`import-recipe-leaves-out-schemas`](../../tests/cases/import-recipe-leaves-out-schemas).

**How it showed.** Its commands exited 0, and a deleted version became its subject's latest.

**The cause.** They asked for one list, which Confluent's registry ends at 1,000, and deleted nothing.

**The fix.** They ask page by page, stop at any error, and delete again what was deleted.

**The test** is the case, which runs the guide's commands.
