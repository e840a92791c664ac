# Scrubbing checked the page cache, and not the disk

**Found by** reading. No run showed it.

**Cause.** Scrubbing used ordinary reads. On a node whose data fits in memory it never saw the medium, so rot could gather on several replicas until they restarted.

**Fix.** Each stretch is dropped from the page cache just before it is checked.

**Test.** `scrubbing_finds_rot_that_the_cache_hides`.

**Cost.** Scrubbing's 8 MiB a second now always come from the device.
