# A partition that a rescale added was born ended

**Found by** an independent test of the core on 2027-01-09, as `new-partition-is-born-ended`.

**How it showed.** One of two partitions had been ended by a heartbeat. After two more were added, the first record of one of those stopped its task for good.

**Cause.** A new partition starts at the least watermark of its task's parents, and receivers took the parents' word for the task too.

**Fix.** Neither inherits the end of time.

**Test.** `a_partition_that_a_rescale_adds_is_not_born_ended`.

**What remains,** by reading. Such a partition starts with no watermark, so its first events count as punctual even if their windows have closed. One whose parents were merely ahead of the others starts as far ahead.
The least watermark of all old partitions would cure both, but each new task would have to replay the state of every old one to learn it.
