# Reads that failed for two seconds destroyed intact records

**Found by** the independent test of the log on 2027-01-08. Its case is `passing-read-errors-destroy-intact-records`.

**How it showed.** After two seconds of EIO on all replicas, none of 3,000 records could be read. In `leader-that-cannot-read-keeps-its-lead`, a leader that could read nothing led on for a minute beside two intact replicas.

**Cause.** A page that failed twice was taken for damaged. Its table was rewritten without it, and the intact file was released.

**Fix.** An unreadable page fails the read, and is tried again for 30 s before it counts as damaged. If the manifests cannot be read either, the device has failed as a whole, and the node exits with nothing released.

**Test.** `reads_that_fail_for_a_while_cost_no_slice` and `a_store_that_can_read_nothing_stops_and_loses_nothing`. They were not seen to fail without the fix; the cases were.

**What remains.** Pages that fail for over 30 s, or as the store opens, still count as damaged if the manifests can be read.

**Cost.** A bad sector's repair begins 30 s later.
