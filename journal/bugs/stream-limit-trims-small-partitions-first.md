# A stream's size limit trimmed its small partitions first

**Found by** the independent test of the log on 2027-01-08. Its case is `stream-limit-trims-small-partitions-first`.

**How it showed.** Under 40 MiB, a partition of 19 MiB lost nothing, and four of 8 MiB were cut to 5.2.

**Cause.** The controller levelled each shard's mean size, so quiet partitions hid a hot one.

**Fix.** From format 21 on, a shard reports groups of partitions of about the same size (`StreamSize::groups`).

**Test.** `the_largest_partition_is_cut_first_although_its_shard_has_small_ones_too`. It was not seen to fail without the fix; the case was.
