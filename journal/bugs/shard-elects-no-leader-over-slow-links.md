# A shard elects no leader while every round trip takes over three seconds

**How it shows.** [A review](../reviews/first-trims-and-silent-peers.md) found a replica that had not caught up after ten minutes, with 3 s of latency each way on every link. The copy is not at fault: the shard has no leader.
In the simulator, a group of five had none in half an hour with 1.6, 1.7, 2, 3 or 3.9 s each way, while its term rose to between 148 and 183. With 1.5 s it had a leader within half a minute, and saved a record.
No record was lost, and within five seconds of the latency's end there was a leader, and the replica had caught up. It was not run on real processes.

**Why it is a bug.** [The guarantees](../../docs/guarantees.md) say that timeouts affect only speed. Here a timeout stops a shard whose nodes all run and whose messages all arrive.

**Cause, by reading.** The election timeout doubles after each setback, but only up to 16 times its usual 200 ms (`MAX_SETBACKS` in `node/src/replica/leadership/election_timeout.rs`). A candidate gives up before its votes are back.

**Fix.** A candidate that gets a vote after it has given up at that limit doubles its wait again, up to 12.8 s. A higher limit for every setback would have slowed the failover after any spell of stalls.

**Cost, and what remains.** After such a spell, a failover can take up to 12.8 s, and each 10 s of calm halves that. This was shown only in the simulator.
The transport has fixed limits too, such as 3.5 s for the answer to a ping and 5 s for a greeting, so real nodes that are so far apart may still fail to connect.

**Test.** `a_leader_is_elected_although_every_round_trip_takes_six_seconds`, in `crates/sim/tests/simulator/slow_clusters.rs`, failed before.
