# Two budgets did not shrink with a node's memory

**Found by** reading, after [the other budgets were made to shrink](wide-fetches-kill-a-small-node.md).

**How it showed.** A node of 1.5 GiB allowed 320 MiB of partly received requests. If it led 64 shards, it also allowed 1 GiB of offsets and 200,000 groups.

**Cause.** The pools for requests had fixed sizes. All limits on groups shared one floor, although only that on members needs it.

**Fix.** Each pool shrinks with the memory, but always has room for one request of its class (`log/src/net/receive_budget.rs`). Together they take 128 MiB on a node of 3 GiB, and at least 104 MiB.
The limits on groups, offsets and unsaved changes now shrink however many shards there are (`kafka/src/groups/quotas.rs`).

**Members.** At first they kept 16 MiB on each shard, which is 1 GiB for 64. Any shard must take a group of 2,000 members, and a node cannot refuse the groups of a shard that it comes to lead,
so a pool for the whole node would not hold after a takeover. But 16 MiB is for 2,000 members with the largest metadata and assignments. With 500 bytes of metadata each, they take about 4 MiB.
So the floor is now cut to what keeps all shards within a quarter of the node, which is 6 MiB at the least. Nothing changes from 4 GiB on, or for up to 24 shards.

A large node also admitted groups and offsets that a small peer then had to take over. From format 22 each node's memory is in the catalog, and every coordinator goes by the smallest.
What was admitted before a smaller node joined is kept.

**Tests.** Those in `receive_budget.rs`, and `a_small_node_holds_no_more_offsets_for_64_shards_than_for_four` in `kafka/src/groups/size_tests.rs`.
For members, `the_members_of_64_shards_fit_on_a_small_node_even_if_a_large_one_admitted_them` and the test after it.

**Cost.** On a small node, fewer large requests arrive at once, and a slow sender is closed sooner while others wait. With 1.5 GiB and 64 shards, a shard takes 390 groups and about 9,000 offsets.
What is already stored beyond that is kept, and can still be committed to.
