# A replacement wrote a removed job's results again

**Found by** the tester of the operator's tools.

**How it showed.** A job was replaced by one that wrote a removed job's output, which then had 40 rows for 20 orders.

**Cause.** Only starts checked for a removed job's results.

**Fix.** A replacement's new outputs are checked too. A job may go back to an output of its own if it only reads on.

**Tests.** `stream/tests/jobs/replacing.rs`, and the case of this name.
