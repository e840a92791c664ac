# While a node was down, commands put a shard's majority on one rack

**Found by** a review of the placement of replicas, and by the seeded test that it added.

**How it showed.** In the controller's tests, one rack got most of a shard's replicas although the cluster had racks enough. The loss of that rack would then have stopped the shard. It was not run on real processes. There were four ways:

- A node was drained while the only other node of its rack was dead.
- A node that was down was drained while the other node of its rack was restarting.
- `tagline settings --replicas 5` was run while a node was dead without which a rack needed three.
- `tagline shard add` was run while one of three racks was down.

**Cause.** Each of these took the best of the nodes that were up, however bad that was. Only [healing](healing-puts-a-majority-on-one-rack.md) looked at the result.

**Fix.** `Catalog::crowds_a_rack` says whether a rack has a majority that the nodes which are not drained could avoid. Every move that is not urgent waits rather than cause that, and so does a return to three replicas.
`shard add` is refused. A drained node that is down is still replaced at any price, as the documents say, but only once every better node has been silent for `--heal-after`.

**Tests.** `crates/controller/tests/controller/racks.rs` has one for each way. Another plays 300 seeds of deaths, returns, drains, new shards and changes of the number of replicas, and checks every step. All five failed before the fix.

**Cost.** Those commands wait, or are refused, until the missing node is back or is drained too.
