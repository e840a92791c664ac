# Event time from one job to the next

## The problem

A job judged its input's time by the records of each partition. That is right for a producer that writes a partition in order. A job that writes after a shuffle does not.

- With more tasks than partitions, two tasks share one. After an outage each writes its backlog in turn, so the second backlog is behind the partition's watermark.
  In a stress test, one SQL job counted 200 shops' sales for each second, and a second added those up for each five seconds, with a delay of 5 s. The first had 12 tasks for 4 partitions, and its workers were dead for 20 s.
  Windows that should have counted 1,000 counted as few as 485, and about 1,400 punctual rows were rejected as late. It broke in 3 of 3 runs, and held without the outage or with 8 tasks.
- With fewer tasks, some partitions get no record. After a rescale from 8 tasks to 6, the second job closed no window in 40 s, in 3 of 3 runs. A refusal at the reader's start did not cover a later rescale, a Rust job, or a task that has no key.
- The advised idle timeout made it worse: an outage of the writer that outlasts the timeout makes its whole backlog late.

## Options

None of those that were turned down was built. The reasons are arguments, and not measurements.

**What the reader learns.**

| option | verdict |
| --- | --- |
| Refuse such layouts and rescales | It misses tasks without keys, and forbids sizes that the writer needs. |
| The writer's watermark, as the reader's own | This was the first idea. It is wrong for the usual reader, which takes `window_start`: with windows of an hour, rows an hour behind the watermark are still to come. |
| The same, less the distance that the last row had between the two times | It closes windows without a later row, but is a guess. If the writer is timed by the log and the reader by the event, a pause of the producers makes rows late. |
| The reader's own guess, capped by the writer's watermark | It cures shared partitions and not empty ones, for which the reader has no row to guess from. |
| **The writer's watermark, with sample rows** | Chosen. The reader decodes each *witness* with its own decoder, and counts it once all writing tasks have passed its timestamp. It needs to know nothing of columns. |

**How it travels.**

| option | verdict |
| --- | --- |
| In the batches' headers | An empty partition has no batch. |
| As empty batches in each partition | Every Kafka fetch, sink, backup and cleaner would meet slices without offsets. |
| A tag beside each partition | It must move with the partition, and a task without rows has no witness to give. |
| **One shared tag for each stream** | Chosen. Its slices are in the writer's markers, so they never overtake their rows, and are lost or restored with them. |

A batch of an announcing job is marked in its base offset, which the checksum does not cover and every fetch overwrites. So each batch says for itself whether it moves a watermark.
Records of clients, and those that were written before format 22, count as they always did, whenever the reader comes to them.

The controller tells workers which inputs are outputs of jobs. Reading the tag for every input would have made each ordered read wait for one more shard.

## What it promises

A row that the writer had on time is on time for the reader, if the reader's lateness would do for the stream sorted by timestamp. The reader's watermark is then the same in all partitions.
As with any stream, a window closes only with a later row, or by an idle timeout. That timeout now stops at the writer's watermark, less the distance of the last witness. That distance is a guess, but it can only hold a window longer.

Only a job that waits for its watermark after a shuffle announces one. For any other, such as billing's ledger or a `DISTINCT`, a quiet input partition is harmless, and would have stopped its readers' windows.
Those [announce their age](bugs/job-without-event-time-reorders-its-output.md).

## Compaction

Compaction rebuilt batches without the mark, so a reader that started on a compacted output went by its partitions again. In a test, such a reader rejected 9,399 of 19,600 punctual rows from a table with a primary key.

A chunk now keeps the mark with each origin, which is the slice that survivors came from. It cannot stay in the batch, since a chunk's batches have true offsets for Kafka's consumers.
Survivors were already merged with the announcements by their old positions, with one gap that was found by reading. A slice's survivors can span two chunks, and the announcement of the same marker could come between the halves.
The merge now holds a position back until it has all of it.

## Trimming

Announcements used to expire by the stream's limit on age and by nothing else. So they were trimmed under a stopped reader, whose windows stayed open if the writer had gone quiet. They grew for ever in a stream that was limited only by size,
and a compacted stream lost them after a week although its rows stayed.

| option | verdict |
| --- | --- |
| Each reader holds the tag, as it does ticks | A task does not know which shards write the tag, so it cannot hold one that it has yet to hear from. |
| Trim to the least trim point of the partitions | One quiet partition keeps all announcements for ever. |
| **Trim as far as any partition's records have gone, but keep the end** | Chosen. A missing announcement only delays a watermark, and the last ones make up for all before. |

A shard keeps its last MiB of them, and all that follow a record which some job has yet to read. The end goes too once it has expired, if no job reads the stream, since it has copies of rows.
This needs a survey of the stream's partitions, so it is done about once a minute, and only if the tag has more than that MiB. A stream that keeps all its records keeps all its announcements.

## Wrong guesses

- One witness for each marker, its latest row, seemed enough. A join that works off a backlog in one marker writes its latest row at its watermark, so no witness was ever passed. An announcement now has the latest row below the watermark, and up to 31 above it.
- Until a witness had passed, an idle timeout took the reader's lateness for that distance. A test found that a reader of sliding windows then rejected the writer's first two windows, 400 rows. It now waits for the first row.
- Dropping every other waiting witness thins the oldest ones again and again. The one that is closest to its neighbours goes instead.
- A worker gave an idle task no turn when it learnt that its input had a writer, so a task with empty partitions never read the tag. The simulator found that in 2 of its first 400 seeds.

## Tests

`sql/tests/sql/chains.rs` chains two rehearsals through layouts, crashes, rescales of both jobs, an idle timeout, clients' records and the end of an upgrade. `tagline/tests/control/sql.rs` starts readers on compacted outputs. `simulate chain` runs two Rust jobs under the log's faults, with moves and rescales.
