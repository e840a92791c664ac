# A commit waited for the leader's own disk

**Who found it.** A review of the commit path for speed, which then held one node's syncs.

**How it showed.** With one of three nodes' syncs taking 80 ms, an append took 80 ms in 20 of 20 tries if that node led, and 1 ms if it followed.

**Cause.** The `raft` crate hands out entries only up to the lesser of what has committed and what this replica has synced.

**Fix.** A leader [applies committed entries from its own tail](../ahead-of-the-disk.md). That page has the options and the measurements.

**Test.** `sim/tests/simulator/stalled_disks.rs` and `store/tests/store/stalled_logs.rs`. The case of this name now has a median of 2 ms.

**Cost.** A leader may queue 16 MiB in front of its disk for each shard. A manifest waits for one more sync of the log.
