# New write paths, copies and a followed registry, each beside an older feature

A model that wrote none of this code read where the newest features meet older ones. It then tried its suspicions on real processes, through the command line and librdkafka. The build was that of `5e605ce1`.

## What it found

| Fault | How it showed | Without the trigger | State |
| --- | --- | --- | --- |
| A followed registry's server that was a second behind left a schema without its reference, for good. | None of 20 acknowledged clicks was charged, in both runs. | All were. | [Fixed](../bugs/lagging-registry-server-loses-clicks.md). |
| The quickest of a registry's servers could deny a schema that another had. | 10 of 20 were charged, in both runs. | All were. | Fixed, as above. |
| Parity mends a table's index, but not the records that were moved into the table. | On a lone node, one page of each table was damaged. `status` reported lost records after both restarts, and 7,752 of 60,000 impressions were out of reach after the second. In a test of the store, one bad page costs 3 of 60 slices. | Tables that are only an index lose nothing, in the store's tests. | [Fixed](../bugs/damaged-index-loses-intact-records.md). |

The last needs the same records to be damaged on every replica, which the guarantees assume away. Its fix takes two lines in `table_compaction.rs`: `gather` calls `fetch_index` where it calls `fetch`, and that passes over places in segments.
The store's tests of damaged indexes pass with it, and so does the new one. It landed later, because several fault tests set their scenes by damaging one byte of a record wherever it lies, and first had to damage the parity too.

By reading, one documented wrong answer remains. A cluster that follows a second registry keeps the first one's meaning of each id that it has copied, and `tagline settings` does not compare them.

## What held

Each row was run once, on a machine whose load was several times its number of cores.

| Feature | Paired with | What was checked |
| --- | --- | --- |
| Wide impressions from six producers, plain and in lz4, snappy and gzip, while a replica that had missed 330,000 of them had begun to copy them | A killed node and worker, new shards with moves and a rescale, a compacted input, a backup and a restore, a restore from two folders of which one was that replica's, and `recover` | With another node stopped, each of 355,000 or more records came back once, with its value, headers and timestamp. A ninth were clicked, and each was charged once. In the cold restore and the recovery, the log showed that the copy was unfinished. |
| The same replica | `DeleteRecords` and a kill during its copy, and then the loss of both other disks and `recover` | Exactly the 160,000 deleted records were gone, and the charges were right. |
| io_uring and wide input | Killing each node in turn from 0.5.0 to this build, back, and forward again, under load, and then `upgrade finish` with a kill | Each of 260,000 records came back once and unchanged, and the charges were right. |
| io_uring on one node | A real ext4 file system that another program filled six times, with three kills while it was full. The cases' small disks are tmpfs, which takes no direct writes. | All 97,200 acknowledged impressions were there once, and were charged once. |
| Standbys that keep only indexes, of a task with 170 to 430 MB | A kill of the running worker, alone and after an upgrade of the job, a move to another shard, a rescale and a second partition | Old and new impressions were charged once with the right carried field, and repeated clicks were duplicates. |
| 60 producers for each stream, which is enough to be paced | A killed node, a paused node, moves, and a machine that is paused several times a second | The benchmark found all 59,557 charges and its other outputs right. The run did not confirm that any answer was held back. |

Topic ids, the limits and leaders of groups, hedged reads, the outline of JSON, the sink's latest fixes, and the hiding of a registry's login were only read, and showed nothing.
No run had a user without rights, a recovery that lost records, five replicas, or retention by size or time.
