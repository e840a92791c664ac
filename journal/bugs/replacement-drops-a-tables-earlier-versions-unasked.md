# A replacement dropped a lookup's versions without consent

**Found by** the review of SQL and of replacing jobs, and again by the tester of clients in `replacement-forgets-rows-that-expired-before-compaction`.

**How it showed.** The command called a lookup's state "only a copy of a compacted table". Then 20 of 20 clicks from before a rise in price found no row. So did 20 of 20 visits whose shops had expired before their stream was compacted.

**Cause.** The lookup holds every version within the grace, and rows that the stream has since lost. The exception looked only at the stream's present policy.

**Fix.** The exception is deleted. Dropping a lookup's versions needs `--allow-drop`, like any other state.

**Tests.** Both cases.

**Cost.** Removing or changing a lookup now needs `--allow-drop`.
