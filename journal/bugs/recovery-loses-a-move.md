# A recovery that lost a move left the partition broken

It takes the loss of a majority of a shard's disks, and a survivor that was behind when a partition moved to or from that shard. The plan says that such a partition may be lost.
But the harm does not end with the recovery, because the catalog and the shards now disagree about where the partition is.

| the shard that lost the move | what follows |
| --- | --- |
| The old one | Producers follow the catalog, and the new shard acknowledges their records. Kafka consumers start at the old shard, which says that the partition ends there. They missed 49 of 200 records that were sent after the recovery, also after a restart of all nodes. `tagline stream read` finds them all. |
| The new one | Producers are refused for good. Kafka consumers did not get the 49 records that the old shard still had. |

## The fix

A move is recorded in three places: on its old shard, on its new shard and in the catalog. Any one of those proves that the old shard sealed it, and so does an adoption that is only in a replica's
uncommitted tail. So every replica's survey now lists the moves that it knows of, and the command adds the catalog's (`log/src/recovery/moves.rs`).

- **The old shard** gets the departures with its rewrite, so there is no moment at which it serves as the home. The departure has the original stamp, and the lost offsets become a gap that ends where the new shard began.
- **The new shard** only refuses writes, so the command repeats the move once the shards serve. If it is interrupted, `status` asks for another run.
  It also stops expecting moves from a shard that may have lost their seals, because the controller may still be offering it what such a seal returned.
- **The catalog** is edited as `tagline shard move` would, if it has lost a move that the shards have.

Repeating the move cannot mend the old shard. A new seal would lie above what the new shard has stored since, and would carry the recovery's gap in offsets, so readers would skip records.
The catalog alone would not do as the source either, since the latest one may be known only after the control shard has been recovered.

`log/src/shard/tests/lost_moves.rs` moves a tag and its writer across three shards, and recovers them from every combination of their earlier states.
`tests/cases/recovery-loses-a-move` runs both rows of the table with real processes and a Kafka consumer.
