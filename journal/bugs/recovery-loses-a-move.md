# A recovery that loses a move leaves the partition broken

**Open.** `tagline status` warns of it, and names the stream. `tests/cases/recovery-loses-a-move` is expected to fail.

It takes the loss of a majority of a shard's disks, and a survivor that was behind when a partition moved to or from that shard. The plan says that such a partition may be lost.
But the harm does not end with the recovery, because the catalog and the shards now disagree about where the partition is.

| the shard that lost the move | what follows |
| --- | --- |
| The old one | Producers follow the catalog, and the new shard acknowledges their records. Kafka consumers start at the old shard, which says that the partition ends there. They missed 49 of 200 records that were sent after the recovery, also after a restart of all nodes. `tagline stream read` finds them all. |
| The new one | Producers are refused for good. Kafka consumers did not get the 49 records that the old shard still had. |

The way out is to restore a backup, or to copy the stream, delete it and create it again. Moved tasks were not tried.

## A fix that was not built

To repeat the move would mend the second case, since every step can be repeated. In the first, a new seal would lie above what the new shard has stored since, and would carry the recovery's gap in offsets.
Readers would then skip records. So the recovery's own write must mark the partition as gone, at the end of the kept log and before offsets jump.
For that the plan needs the catalog's moves, and the latest catalog may be known only after the control shard has been recovered.
