# A controller whose work follows what changed

**Decision.** The controller plans the moves of replicas only when the catalog or a node's health has changed, and then for all shards in one pass.
It replaces every dead replica at once, and runs other moves side by side as long as no node is in two. Nodes of a large cluster beat less often unless they
have news. A new controller does not write a large catalog again. The catalog is still one record, and workers still beat at the controller.

## The problem

The simulator's crowd has 16 log nodes for 1,000 workers, so the controller had never met 1,000 nodes. `controller/tests/controller/large.rs` gives it 999
nodes with 999 shards, among scripted nodes for which copying takes no time. The times of a round are means of 20, from an optimized test build on a busy machine.

| | before | after |
| --- | --- | --- |
| a round, twice a second, when nothing has changed | **746 ms** | 0.5 ms |
| the same after a change to the catalog | | 6.5 ms |
| 100 nodes die: until their 300 replicas have new homes, after the 30 s of waiting | 150 s | 1 s |
| 100 nodes are drained | 150 s | a few seconds |
| sent to each node by a new controller, with 1,000 workers and 4,000 tasks | 199 kB | under 1 kB |

The first row means that such a cluster had no controller to speak of. For each replica, the round looked at every node to see whether it would be
a better home. And a controller that has been held up for 120 ms blames itself, so it would hardly ever have replaced a frozen worker.

## Planning

Nodes that can take a replica are now kept in order of load, rack by rack, so a search looks at one node on each rack (`controller/src/replica_moves.rs`).
Skipping unchanged rounds alone would have left the long round for just when something has happened.

We expected several steps a round to cure the 150 s. It was still 150 s. A move ends when its leader reports the new voters, and the report counted only
if the leader had the very latest topology. But ending one move makes a new topology, which voided all other reports on their way. Now a report counts if
the leader had heard of that shard's move.

Repairs have no limit, because each shard that waits is one failure nearer to losing its majority. Drains and evening out do: the nodes that
keep or get a shard's replicas are in no other move. In a cluster of up to five nodes that is still one move at a time.

## The catalog

We had feared its limit of 5 MiB. With 1,000 machines it is 0.2 MB, though the test's names are shorter than real ones. So we did not cut snapshots into pieces.
The cost was elsewhere. Each new controller began with a snapshot, which every node is sent: 200 MB from one machine, just when it has tasks to place. One that
inherits a catalog of over 64 kB now goes on from the last snapshot.

## Beats

A node's beat matters after 30 s, so above 250 nodes they are spaced out to 500 a second in all. One with news goes within half a second, as before. The price
is that at 1,000 nodes, one that died up to 8 s ago can still be chosen as a spare, where it was 2 s. It is then replaced in its turn.
The pings of the catalog's readers [went from three a second to one in ten](idle-traffic.md).

By arithmetic, the controller's node at 1,000 machines then has 11,200 messages a second, where it had 20,600. Of those, 10,000 are the beats of busy
workers and their answers. Neither way of taking them away was built.

1. **Slower beats.** A frozen worker must be noticed within about 500 ms, and 250 of those are patience.
2. **Nodes that watch some workers each, and report the silent ones.** A watcher that freezes must not condemn its workers, or hide them. So it needs a
   second level of patience and of failover, and a rack takes watchers and workers together.

Instead, a large cluster gives the controller's node no data shard. In `simulate --seed 1 --machines 1000 --length-ms 1000 --rate 2000` it is the busiest machine,
with 12,850 packets a second. That does not depend on the load. At the default rate, the busiest machine of 100 had 10,825, and of 300 it had 10,891. So it is
about a fifth above a loaded shard's leader, and far above a lightly loaded one. The run of 1,000 at the default rate was stopped before it ended.
