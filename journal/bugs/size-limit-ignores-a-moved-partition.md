# Size limits ignored what a moved partition had left behind

**Found by** the independent test of the log on 2027-01-08. Its case is `size-limit-ignores-a-moved-partition`.

**How it showed.** Under a limit of 2 MiB, a moved partition kept 40.2.

**Cause.** No shard counted the bytes on an earlier home.

**Fix.** The present home counts them, and has the earlier ones trim what is too much.

**Test.** `a_limit_on_size_counts_what_a_partition_has_on_its_earlier_home`. It was not seen to fail without the fix; the case was.

**Cost.** Such partitions are surveyed in each round of retention.
