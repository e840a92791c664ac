# A review of large numbers, forced skips, lost writes, slow links and large stores

## What was attacked

| Attack | How | Result |
| --- | --- | --- |
| Offsets beyond 2^31 and 2^32 | Real processes. Partitions of `impressions`, `clicks` and `charges` were padded to 21 below the one or 22 below the other, and trimmed. Billing then ran across both, with librdkafka, group commits, searches by time, a moved partition, a moved task and a kill of every process. | Held: 900 acknowledged records and 450 charges, each read once, with no gap. |
| Narrowed integers | Every cast to 32 or 16 bits outside the test crates was listed, and those in the store's index, packed slices, the producer table and the engine's state were read. | Nothing. |
| The wrap of producers' sequence numbers | Read, and tested on a window | **Broken, and [fixed](../bugs/retry-at-the-wrap-is-refused.md).** A retry that started exactly at zero was refused. |
| `shard skip` | Read, and tested on three nodes without I/O | **[Broken twice](../bugs/forced-skip-loses-later-records.md).** It needed no `--force` beside a wiped leader, which is fixed. With `--force` it loses records of later entries, which is open. |
| Snapshots over a slow link | Read, and tested with a modelled bulk connection | **Broken, and [fixed](../bugs/copy-waits-behind-its-own-snapshots.md).** The replica never caught up. |
| Power cuts that drop unsynced writes, during moves, drains and new shards, with TLS | Three runs of the audit with `--secure`, on three and six nodes. Each node had `volatile_disk.c` preloaded, and lost all that it had not synced at every restart: 182 times in all. One run also removed users. | Held, over 182,487 acknowledged records. One run's wait for a move timed out, because its faults and its changes had both moved the same task. |
| A store of 30,000 tables and 30,000 segments | Tiny files in memory, on a busy machine, in a build for tests | It opened in 0.3 s, a seek took 7 ms, and a whole tag was read back right. |
| [A diverged replica](../bugs/diverged-replica-serves.md) | The proposed fix was built as a trial | It was not kept. The page says why, and what is left. |

## Left as it is

With 30,000 tables, the store's upkeep kept the node's thread for up to 32 ms at a time. By reading, that grows with the number of files, so at about 200,000 tables it would reach a leader's lease of 200 ms.

## Not tried

A real client was not taken through the wrap of its sequence numbers, and no Raft index was taken beyond 2^32. The slow link was not tried on real sockets.
The preloaded library drops all unsynced writes, and never only some. It also undid the audit's wipes, so those were power cuts too.
