# An upgrade joined streams of unequal widths

**Who found it.** The independent test of jobs in Rust on 2027-01-08 found it, with the case `upgrade-joins-streams-of-unequal-widths`.

**How it showed.** A join of three partitions with two, partition by partition, gave 18 of 60 pairs.

**Cause.** Only a new job had its widths checked.

**Fix.** An upgrade runs the same check.

**Test.** `inputs_of_unequal_widths_cannot_come_to_be_joined_partition_by_partition`.
