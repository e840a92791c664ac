# A restarted node was sent the same entries again and again

**Found by** a test of the log on real processes, in the case of this name.

**How it showed.** A node missed 500 MB in 12 shards, on a network of 150 Mbit/s. After 83 s the network had carried 1,548 MB, and the node was still behind in 9 of 13 shards.

**Cause.** A leader keeps 64 MiB of entries for a follower in each shard. All shards sent theirs at once, unpaced, and the queue of the link to a peer drops what exceeds 64 MiB.
The follower rejected what came after a hole, and each answer to a heartbeat then sent the same 2 MiB again, which kept the queue full.

**Fix.** For a follower that has been silent for a second, the shards that a node leads share one such allowance, with at least 4 MiB each (`shrink_tail` in `node/src/replica/write/ready.rs`).
One that has missed more takes the shard's state, and asks for its slices a page at a time. In the case, the node was in sync after 29 s and 510 MB.

**Options.** Without any long tail, a follower of a busy shard would need a snapshot after a few milliseconds. Closing Raft's window while the link's queue is long acts only once a tick, and in one tick many shards can fill that queue.

**What remains.** A follower that stays in touch over a link that is slower than the load can still overfill the queue. That is from reading.

**Test.** `a_follower_that_was_away_is_not_sent_the_long_tails_of_many_shards_at_once` in `crates/sim/tests/simulator/lagging.rs`.

**Cost.** More restarts under load end in a snapshot, for which the leader sends the shard's whole state.
