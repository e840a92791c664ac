# Returning to a shard, and retiring one

**Decision.** A shard remembers each *visit* of a local tag: where it began, where it ended, and where the tag went. With that, a tag can return. A shard is removed by
*retiring* it: the controller moves everything off, and the Raft group stays to serve old records and to point the way.

## The problem

[Moves](moving.md) went one way. So a move could not be undone, and a shard that had been added could not be emptied onto the shards that its partitions came from.

## Returning

| option | verdict |
| --- | --- |
| Return only once the old slices have expired | Nothing else would change, but by default that is seven days. |
| A new name for the tag, or for the shard, on each visit | Tasks have their tags in their state. That is why moves keep names. |
| **Keep a list of visits** | A tag that never moves has no list, and an append does nothing more than before. |

Only the last was built. Each of these had relied on a tag's homes being in one order:

- **Seeks** walked from home to home. One shard can now have the first and the third run of a tag, so a seek carries the seal that it has come through.
- **Trims** count for all of a tag's homes. One that falls between two visits is taken back to the end of the earlier, or it would end what was written elsewhere.
- **Holes.** A gap in a tag's offsets meant damage, to replicas and to backups. It may now lie between two visits, and nowhere else.
- **Late steps.** A step of a move was recognised by its two shards. Two moves can now have the same two, so their numbers decide.
- **Holds** went along with a move, and the higher one won. But a task raises its hold on a home that the partition has left, as it reads other partitions there. On a second
  return that hold would have freed what the task had yet to read. A holder that has a hold on the shard now keeps that one.
- **Writers** that were sent back before the adoption met their own old state, and would have been refused as out of order. They are told to wait. And the shard keeps the
  answers to a writer's last runs through a round trip, in case one was lost.
- **Producers' sequence numbers** from the earlier visit are dropped. The other shard may have forgotten a producer, and then sends nothing to replace them.

All were found by reading, before any test. Each has a scenario in `round_trips.rs` or among the shard's tests.

The first version let only the move that had sealed something finish it. An existing test has a later move take over from one that was left half done, and it failed.
That is allowed again. But then a home that was left long ago could hand over its old state, and the tag would have two homes. So a handover names the move that sealed each
tag, and a shard adopts only what was sealed after it last saw it leave.

## Retiring

| option | verdict |
| --- | --- |
| Copy the old records to the new homes, and delete the group | A position names its shard, and is promised for ever. |
| Delete the group once its records have expired | Every tag has its first shard in its name, and a shuffle's anchor admits its writers. A table of forwards would have to go to every client with the topology, and stay right without the control shard. |
| **Keep the group, and give it nothing** | An idle shard is [quiescent](idle-traffic.md), and its replicas can be drained onto any node. |

What a shard costs is its leader's traffic with every producer and task, and that ends. What remains is a dependence: a task that starts still asks its first home the way.
Consumer groups stay too, since their coordinator fences by its own shard's term.

The controller lists the moves, and not the command. So an interrupted command leaves nothing half done, and a job that was planned just before the shard was retired
is moved off it as well.

600 seeds of `simulate growth`, `bulk` and `state` passed at the first try, with 931 returns to a first home and 782 retirements. Backups under faults passed on 150 seeds,
once their own check for holes knew of visits.
