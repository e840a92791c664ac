# Review of `225d9d1`: founders on folders that may have lost anything

**Verdict.** Keep the fix. It only takes a short cut away, and no way round it was found for a folder that has noted its loss. Two neighbouring bugs are older than it. Their pages say what has been fixed since.

- **Records can be lost** if [two spare nodes](../bugs/unmounted-spare-nodes-found-a-shard.md) start on empty folders, because a node without a replica notes no loss.
- **A new shard does not start** if [two of its three founders](../bugs/two-wiped-founders-stop-a-new-shard.md) are still catching up after being wiped.

**What held in the simulator** (`crates/sim/tests/simulator/doubtful_founders.rs`).

- Three empty folders of five do not found a shard, with none, one or two of them down when it is added, and each restarted twice afterwards. Without the fix they do.
- A shard starts when one of three founders, or two of five, have just been wiped.
- With one founder wiped and another dead, the shard waits, as the fix's page says. Vouching for the wiped one gives it a leader.

**On real processes,** the five `shards::` tests passed five times out of five. One of them adds shards just after a node has joined.

**Only read.** The first shards never take the short cut, and [founders that are all empty](../bugs/founders-on-empty-folders.md) are a known issue. A rolled-back folder notes no loss, so it does take the short cut.
It has nothing of the new shard to forget, but to swap two such folders for the real disks is to roll back a majority.
