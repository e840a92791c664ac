# A full follower that put off its copy let one failure lose records or stop a shard for good

**How it showed.** A review of [the fix that lets a follower defer its copy](full-follower-is-needed.md) found four faults, each with a test in `crates/sim/tests/simulator/deferred_copies.rs` that failed first.

1. A move ended on that follower's word. The newcomer was cut off just before it got its vote, the leader and the full follower were a majority of the new group, and the old replica was deleted.
   The last records were then on the leader alone, and were lost with it.
2. The other follower restarted with acknowledged records in its log that it had yet to apply. When the leader was lost, the full follower won the election and sent it a snapshot.
   It then asked its peers for those records, which only it had, and the shard never committed again.
3. The full follower could be handed the lead, or keep it, although it could serve no read of the records that it lacked.
4. After a restart it took its deferred copy for ordinary damage, and repaired it until the disk had no byte left.

**Cause.** Raft takes an acknowledgement for a copy of the whole log. A change of members, a snapshot and a handover all relied on that.

**Fix.** The first three are in `copies.rs` and `wholeness.rs`, in `node/src/replica/repair`.

1. A leader ends a joint configuration only once a majority of the new voters have said that they applied its start and have no damage.
2. Before a replica takes up a snapshot, it applies the entries of its own log that the snapshot's list of terms shows to have committed. So it also discards none of them if it defers the copy.
3. A follower tells its leader while it has a deferred copy, and is then no heir unless the leader must go. A leader that has one hands over to any replica that has none.
4. The ballot records that a copy was deferred, until the damage is gone.

**Cost.** There are two more messages, `Whole` and `Deferring`, and the ballot has one more field. A move stays joint, and no other can begin, while most of its new voters are damaged or away.
If the newcomer dies then, the full follower needs room or a trim before the newcomer can be replaced.
