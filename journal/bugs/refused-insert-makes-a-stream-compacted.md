# An INSERT that was refused for its user's rights left the stream compacted

**Found by** an independent test of clients and connectors on 2027-01-09. Its case is `refused-insert-makes-a-stream-compacted`.

**How it showed.** A user who administers only a prefix ran an `INSERT` into a table with a key. It was refused, but the stream had become compacted, and took no more records without a key.

**Cause.** The statements were tried on a copy of the catalog, which knows nothing of rights. The user was allowed the first real edit, and not the second.

**Fix.** `tagline sql` asks the controller whether the user may control jobs before it makes any edit.

**Test.** CI runs the case, which failed before the fix.
