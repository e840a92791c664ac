# Five voters while one rack of three is gone: tried, and not in use

**State.** The controller's part was built, and passed its tests. On real processes the stand-ins were enrolled and made learners, and then never finished their polls, so the shards stayed at two copies.
The cause was not traced. Probably a poll must cover the five wanted replicas, of which one is dead and two are the newcomers themselves (`node/src/replica/rejoin/poll.rs`). The commit "Give a shard two stand-ins" has the code, and the next one a case.

**The design.** A shard of three whose dead replica cannot be replaced gets a stand-in on each of the other two racks (`with_stand_ins` in `controller/src/replica_moves.rs`). The dead replica stays a voter.
When it is back and has copied what it missed, the rule that narrows any shard with too many replicas removes the stand-ins.

## The problem

With three zones and one gone, nothing was rebuilt: in a run on twelve network namespaces, all 48 shards stayed at two copies. A slow follower was then no longer hidden, and one crash stopped a shard until the zone returned.
That was the price of [an earlier fix](bugs/healing-puts-a-majority-on-one-rack.md), which forbids a majority on one rack.

## Options

| | data on the other nodes | another node can fail | after the rack's return |
| --- | --- | --- | --- |
| Stay at two copies | as usual | No | Whole once it has caught up |
| A third replica that does not vote | 1.5 times | No. It cannot be given a vote without a majority. | The same |
| A third voter in a surviving rack | 1.5 times | Yes | Its replicas were deleted, and are copied again, one move for each node at a time. Until then the loss of one rack stops shards, and loses the commits that only that rack had. |
| **Five voters, two on each surviving rack** | 2 times | Yes | It copies only what it missed. No rack ever has a majority. |

The figures are arithmetic, and the options were not raced. The third voter is what was first planned. It would have brought back the fault that the audit found, and for hours where the state is large.

## Details that mattered

- A cluster that never set `replicas` takes the number from its last shard. Stand-ins there would have widened every shard for good, so the controller first records the setting.
- A leader does not drop voters while one that it keeps is heard and still copying (`node/src/replica/leadership/reconcile.rs`). Otherwise four whole copies would become two as the rack returned.
- Both stand-ins get their votes in one change. If one runs out of room, both are removed, so that a partial copy does not hold the disk.

## What is left

- The surviving nodes' replication doubles. That has not been timed near a cluster's highest rate.
- Shards that have five replicas already, such as the control shard, get no stand-ins.
