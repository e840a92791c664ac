# A shard stopped if one follower was full and the other could not hear the leader

**How it showed.** [A review](../reviews/last-tests.md) found it in the simulator. One follower of three was full and behind, and the link from the leader to the other was cut in that direction only.
Nothing committed, not even a trim, until the link was mended or there was room. Nothing was lost.

**Cause.** `counted_on` in `node/src/replica/disk_full/admission.rs` took a follower for absent only if it was silent. One that hears nothing still sends, so the leader kept counting on it,
and never told the full follower that it was [needed](full-follower-is-needed.md).

**Fix.** A follower that lacks entries is also absent once it has answered no heartbeat or append for a second. The leader counts only the ticks of its present term in which the shard is not quiescent.
Heartbeats are answered without the disk, so a slow follower is still counted on. So is one that says that a long message is arriving.
The first answer in a term [does need the disk](slow-follower-taken-for-absent-in-a-new-term.md), and may take four seconds.

**Test.** `a_shard_commits_beside_a_full_follower_although_the_other_hears_nothing`, in `crates/sim/tests/simulator/deferred_copies.rs`, waited in vain before the fix.
`a_full_follower_is_not_called_on_because_the_shard_was_quiet_or_the_other_is_slow` guards against a fix that goes too far.

**Cost.** A full follower now also defers its copy if the other has restarted and cannot answer for over a second, because it is still polling its peers. No message or format has changed.

A follower that answers heartbeats but [cannot write](leader-counts-on-a-follower-that-cannot-write.md) needed a fix of its own.
