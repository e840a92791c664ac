# Wide fetches killed a small node

**Found by** the independent test of sizes on 2027-01-08, by a model that had not written the code. Its case is `wide-fetches-kill-a-small-node`.

**How it showed.** 900 consumers each fetched 10,000 partitions, and the leader was killed at its limit of 1,536 MiB.

**Cause.** A fetch counted in the budget for requests with ten times its length, which is 160 bytes for a partition in old versions. A partition's state and the log's answer about it take several times that.

**Fix.** A fetch counts by its number of partitions and the sizes of those types. The leader's peak in the case is 680 MiB. The cost is that fewer very wide fetches can be open before the widest are closed.

The budgets were also fixed, and came to about 7 GiB with those of groups and lookups. Below 12 GiB they now shrink with the memory of the node's machine or container (`crates/log/src/node_memory.rs`).
A small node thus holds fewer groups, and serves smaller tables to lookups. The tests' names start with `a_small_node_`.

**Test.** `each_partition_counts_with_its_state_and_the_logs_answer_about_it` in `crates/kafka/src/api/fetch/mod.rs` checks the estimate. Only the case measures memory.
