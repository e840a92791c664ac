# After a power cut, one missing replica of the control shard stopped every stream

*Vouching has been replaced by [`tagline recover`](../recovery.md), whose page names the present tests. It restarts the control shard.*

**How it showed.** In `full-stop-without-one-control-node`, seven nodes lose power and six return. The seventh held nothing of the stream, and yet no client could read or write it.

**Cause.** After a stop of all its replicas, the control shard waits for all five. The data shard had a leader, but nodes kept the catalog only in memory, so none knew where the stream was.

**Fix.** The control shard still waits, since four answers would tolerate only one old disk there, where two are promised. Instead every node saves the catalog in its folder (`controller/src/agent/saved_catalog.rs`).
A node that has none from the log after three seconds asks its peers for their copies. If half of the nodes have one, and all are of one history, it routes clients by the newest, and checks its shards against that one's milestones.
A catalog that is behind routes safely, because each shard refuses what was deleted or has moved. The copy is never used to judge a login, to trim or to place a replica, and any catalog from the log replaces it.

**Tests.** `crates/tagline/tests/control/full_stops.rs`, and the unit tests in `saved_catalog.rs`.

**Cost.** A file named `catalog` in each folder, which is rewritten and synced when the catalog changes, at no more than 1 MB a second. It is outside the disk quota. One more request between nodes.
A stream that was created in the last moment before the power cut may be unknown until the control shard is back.

**What remains.** In a secured cluster, logins still wait for the control shard after every node has restarted (`known_issue_after_a_full_stop_logins_wait_for_the_control_shard`).
No rule can let them in safely. Take one run in which a user's removal is acknowledged by three of the five replicas just before the power cut, after which one of the three stays off and two come back on old disks.
Take another in which the user was never removed. The nodes that are up have the same disks in both. So whatever lets the user in in the second run lets a removed user in in the first.
The way out is to start the missing node, or to vouch.
