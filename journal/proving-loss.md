# A node is blamed for lost packets only once its peers' links are known to be sound

Each node tells its peers **the most that its loss may be**, given how few packets it has seen. A node is sick only if its own loss is three times that. And a node that sees loss on one link
**sends probes over its others**, so that the evidence comes within a second.

## The problem

When all are slow, nothing should move. But with loss on all links of three nodes, one node handed over, because the link between the other two had been spared by chance.
[We had let the test allow that](sick-nodes.md), and said that nothing could tell it from one lossy node within a second. That was true only of the packets that happened to be there.

Reading the code again showed a worse case. Two followers exchange no messages, and a node with one busy link reported no loss. So where a node has only one shard, its leader would be blamed for
loss anywhere, and a lossy follower never.

## Options

1. *Wait longer.* A lossy node must lose its lead within 1.5 s, and a quiet link has about 400 packets a second. At 2%, a link that is spared for that long is still too common. It does nothing for two followers.
2. *Count the clients' connections too.* A follower may have none.
3. *A bound, and probes.* Built. The bound adds four losses to those that were seen. A probe is echoed seven times, since messages that are sent together share a packet. That makes 800 packets a second
   to at most two peers. They stop when the suspect is found sick, when the other links turn out lossy too, or when they carry enough packets anyway.

## Result

`nothing_moves_when_all_links_lose_packets` in `sim/tests/simulator/degraded_nodes.rs` allows no new term, and two more tests there cover a lone group. One lossy node is still out within 1.5 s.

The price is that slight loss needs many packets. By arithmetic, 0.5% is found only where the peers' links carry about 2,400 a second. Each message between nodes is up to three bytes longer.
