# A vouch gave up the only copy later, when its node was silent for a second

*Vouching has been replaced by [`tagline recover`](../recovery.md), whose page names the present tests. This fix was deleted with it.*

**How it showed.** It was found by reading, in [a review](../reviews/drains-and-vouches.md), and then shown in the simulator. Two of a shard's three disks are lost, and `status` advises a vouch for each of their nodes.
The operator gives both while the third node is up. That node is cut off for a moment while the others are still copying from it. The two empty replicas then elect a leader, and the shard goes on without any of its records.

A shard that had lost only one disk could lose records too, since a vouch is for all of a node's shards. Its wiped replica was catching up from the leader, the leader fell silent, and it voted for a laggard.

**Cause.** A replica that is behind the best log polls again twice a second, in case that log no longer exists. The vouch held for the rest of the replica's life, so every such poll ended after 0.3 s
with whoever had answered, and the replica forgot the log that it had been told of. It also told its peers that it was sound, and dropped the note of its loss although a leader was mending it.

**Fix.** A vouch ends only the poll that is open when it is given. A replica that is behind counts as sound in its peers' polls only if a vouch has ended a poll without some voter.
A replica that has a leader ignores a vouch, unless it is stranded or its shard was rolled back.

**Tests.** The first four tests in `crates/sim/tests/simulator/vouches.rs` all failed before the fix. There is no case.

**Cost.** If the best log goes after a vouch, and a peer is silent, `status` asks for another vouch. While a peer is gone, a later poll stays open, as after a clean stop. No message or format has changed.
