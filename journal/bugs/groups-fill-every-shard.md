# One user's groups could take 512 MiB on every shard, all of it on one node

**How it showed.** A review found it by reading. With a coordinator filled by one user, the test below counted 2.2 GiB of offsets, 3 GiB of members and 600,000 groups for 12 shards.

**Cause.** The [limits on groups](committed-offsets-crash-each-leader.md) were for each shard, however many there were. A node must take over the groups of every shard that it comes to lead.

**Fix.** Beyond four shards, each has an equal part of what four may hold: 200,000 groups, 1 GiB of offsets, 1 GiB of members and 256 MiB of unsaved changes (`kafka/src/groups/quotas.rs`).
Only the shards of the founding hold groups, so the parts never change, and the sum holds whoever leads.

**Tests.** `a_node_that_leads_many_shards_holds_no_more_for_groups_than_one_that_leads_four` and `a_group_of_the_largest_size_fits_however_many_shards_there_are` in `kafka/src/groups/size_tests.rs`.

**Cost.** A shard of a large cluster holds less than before. One group can have about 400,000 offsets with 12 shards, and 70,000 with 64. What is stored beyond the new limits is kept, and can still be committed to.
The parts shrink no further beyond 64 shards, so that a group of 2,000 members fits. A node that leads more than 64 needs another 32 MiB for each, and a quarter more for small users.
