# A recovery made offsets jump by a log's wrong time (partly fixed)

**Found by** seed 28 of `simulate rejects`. After a restore, new records had lower offsets than the old cluster had given out.

**Cause.** After a power cut, the control shard had believed clocks that were 99 minutes ahead. They were put right, and shards were then recovered. A recovery's offsets jump by the later of the clocks and the log's time,
since a power cut may set every clock back. So they jumped 99 minutes too far, and the restore of an earlier backup, which goes by the right time, stayed below them.

**Fix.** Offsets that have never jumped are mere counts, far below those of any recent time. So a cluster's first jump goes by the clocks, unless they are over a day behind the log.

**What remains.** A later jump must pass the last one, and all records since. If the clocks are behind the log, nothing says which is wrong, so it still goes by the log. Each survivor's highest offset in its survey would bound that, and was not built.

**Test.** `nor_do_they_jump_by_a_log_that_has_believed_clocks_which_were_ahead`, in `crates/sim/tests/simulator/recoveries.rs`.
