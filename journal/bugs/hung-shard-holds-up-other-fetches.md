# Fetches from a shard that hung held up the consumers of sound shards

**How it showed.** In the case `hung-shard-holds-up-other-fetches`, the disks of a shard's two followers hung while 200 consumers fetched its history. A fetch of history from another shard of the same node took 29 s, until those consumers gave up.

**Cause.** The [turns to read from the log](one-reader-takes-all-memory.md) are shared by all shards. Eight large fetches take all of them, and each kept its turn for the 3 s that a read may take.

**Fix.** A node notes the shards on which a read has failed. A fetch that wants one of those gives its turn back, and first asks the shard where its offset is. If there is no answer, those partitions get `NOT_LEADER_OR_FOLLOWER` as before. An answer clears the note.
If it is the node's own disk that hangs on reads, all of its shards are affected. The node then [hands over its leads](takeover-reads-from-a-hung-disk.md), which ends its fetches and sends their consumers elsewhere.

**Tests.** The case now takes about 2 s. It depends on real time, so CI runs `fetches_that_wait_for_a_hung_shard_leave_the_turns_to_those_of_other_shards` in `kafka/src/response_budget.rs` instead. `a_leader_whose_reads_hang_hands_over_and_its_readers_follow` in `sim/tests/simulator/lasting_faults.rs` covers the node's own disk.

**Cost.** After a failed read, the next fetch of that shard's history asks one more question.

**What remains.** The fetches that have their turns when a shard begins to hang keep them for about 3 s.
