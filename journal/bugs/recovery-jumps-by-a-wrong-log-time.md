# A recovery made offsets jump by a log's wrong time

**Found by** seed 28 of `simulate rejects`. After a restore, new records had lower offsets than the old cluster had given out.

**Cause.** After a power cut, the control shard had believed clocks that were 99 minutes ahead. They were put right, and shards were then recovered. A recovery's offsets jump by the later of the clocks and the log's time,
since a power cut may set every clock back. So they jumped 99 minutes too far, and the restore of an earlier backup, which goes by the right time, stayed below them.

**Fix.** Offsets that have never jumped are mere counts, far below those of any recent time. So a cluster's first jump goes by the clocks, unless they are over a day behind the log.

**Later jumps.** A later jump must pass the last one, and all records since. If the clocks are behind the log, nothing says which is wrong, so it still went by the log.

| Option | Verdict |
| --- | --- |
| Survey each survivor's highest offset, and add a margin for the lost tail | The margin is a guess. Schema ids also go on from the jump, at one a second, so a margin of minutes could give one out twice. |
| Go by the shard's steady time | It lags after an outage, so it can be behind the last jump. |
| **The last jump, plus the shard's uptime since** | Chosen. Offsets are given out only while a shard runs, and no step of the clocks moves its uptime. |

From format 22 a shard notes its uptime at each jump, and a survey has that sum. A recovery jumps by the greatest sum or by the clocks, whichever is later. Right clocks are never behind the sum, so the jump then goes by them.
Clocks that a power cut has set back still leave it beyond every offset. A shard whose last jump was before format 22 counts all its uptime, but never goes beyond the log's time.

**What remains.** Clocks that are over a day behind the log are taken for wrong, as before. A log gets that far ahead only if an operator accepts wrong clocks, or over several outages with wrong clocks.

**Tests.** `nor_do_they_jump_by_a_log_that_has_believed_clocks_which_were_ahead` and `nor_does_a_second_jump_go_by_such_a_log`, in `crates/sim/tests/simulator/recoveries.rs`, each failed before its fix. The test after them has the clocks set back.
