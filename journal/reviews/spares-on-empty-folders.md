# Review of `a61cbcd`: spare nodes on empty folders, and young shards on wiped nodes

**Verdict.** Keep it. No record was found that it newly loses, beyond the cost that [its page](../bugs/two-wiped-founders-stop-a-new-shard.md) names. The review also narrowed its remainder:
a shard now [stops](../bugs/unmounted-spare-nodes-found-a-shard.md) if old disks are mounted over two folders that it had moved to.

**Run in the simulator** (`crates/sim/tests/simulator/doubtful_founders.rs`).

- A shard that moves to two spares with notes, one after the other, needs no operator. Nor do old disks that are mounted afterwards, one at a time.
- A shard with two replicas never finishes a move to a spare with a note, since two sound voters do not outnumber it. No cluster can be created with two replicas, so this was left, and the test was not kept.
- A vouch is refused if it reaches a stranded replica with an empty log just as that begins a new poll. The window is one round trip in each half second, and a second vouch works. This is older than the commit, and was left.

**Only read.**

- A new node formats its folder before it asks to be listed, and every founder formats its own before the cluster runs. So a crash during a first start leaves no note, and nor does `up` with more nodes.
- A drain or a heal onto a spare with a note polls sound voters first, which settles its doubt. With one replica it waits for a vouch, as the page says.
  So does `shard add` with one replica, which the README had left out.
- A vouch does nothing for a spare that holds no replica. So an operator who has replaced such a disk cannot clear the note beforehand, except by giving `--force-join` at its first start on the new disk.
- The mark for young shards outlasts the news of another process of the node. If that process ran on the real disk and held such a shard, the empty folder's replica is trusted wrongly. It has lost its first life by then,
  so it polls like any old disk, and a record is lost only if a second disk of that shard is lost too.

**Seen on the way.** `simulate room --seed 7032` fails: a follower with a nearly full disk stays three entries behind. It fails in the same way at `b90fd23`, and turned out to be [a fault of the test](../bugs/room-run-ends-before-its-last-trim.md).
