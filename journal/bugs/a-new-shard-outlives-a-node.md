# A shard never started if one of its founders died while it was being added

**How it showed.** In `a-new-shard-outlives-a-node`, a node dies during `tagline shard add`. The shards that had been placed on it never had a leader, so they could not be healed, and new streams still got partitions there.

**Cause.** A replica with an empty log waits for all of its peers, because its disk may be a backup from before the shard was made.

**Fix.** A process cannot have forgotten anything about a shard that was made after it started. Each node's agent reads the end of the catalog from the control shard's leader, and tells its log which shards
did not exist yet (`controller/src/agent/new_shards.rs`). A founder of such a shard waits 300 ms for its peers, and then takes part without them. The shard elects a leader, and heals like any other.
The node forgets this word when it hears that another process has run under its id, or that a restore has undone its topology.

**A bug in the first fix.** A node that was told that it had been [restored with its memory](machine-restored-with-its-memory.md) kept the word. It founded a shard a second time with a replica that had lagged,
and acknowledged records were lost. It now forgets the word then too (`a_founder_that_is_found_to_be_restored_with_its_memory_does_not_found_the_shard_again`).

**Tests.** `a_new_shard_starts_although_a_founder_has_died` and `a_founder_that_restarts_on_a_disk_from_before_the_shard_does_not_found_it_again`, in `crates/sim/tests/simulator/membership_changes.rs`. The simulator's `growth` gives its nodes the same word.

**Cost.** One more inquiry in the protocol, which no user may send.

**What remains.** If one founder dies, and another is rebooted before the shard has healed or restarts before it has heard of the shard, an operator must vouch, as in any shard.
