# A group's lag counted the expired records of a moved partition

**Found by** a test of the operator's tools.

**How it showed.** A group had read 10 of 100 records. The partition was moved, and all records expired. The console still gave a lag of 90.

**Cause.** The console asked only the partition's present shard, but only the former one knows which of its records have expired.

**Fix.** For a partition that has moved, the console asks all of its homes (`console/src/consumption.rs`). The metrics use the same code.

**Test.** `a_groups_lag_leaves_out_the_records_that_expired_on_a_former_shard` in `crates/tagline/tests/kafka/extents.rs`.

**Cost.** The lag and the totals of such a stream are also missing while one of its former shards is silent.
