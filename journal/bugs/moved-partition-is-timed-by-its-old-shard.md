# A quiet partition that had moved was still timed by its old shard

**Found by** the simulator, as `simulate replace --seed 48`, once a new fault had changed what each seed draws. It was listed as KI-148. Release 0.6.0 has the same code, but was not run.

**How it showed.** A partition moved to a shard whose stamps ran a second ahead of its logged time. Thirty records that were logged there from 8.2 to 8.7 s came after the old shard's tick of 9.0 s. They were late, and each got a window of its own.

**Cause.** A task took the shard on which it had last read a partition for its home. So the old shard's ticks moved the watermark with no allowance until the first record came from the new one.
Four places made that guess: idle timeouts, sources that follow the log's clock, sources that are read in the order of logging, and the end of a replay.

**Fix.** Every read is told of its tags' moves already, with their stamps, since that is how it finds the next home. It now passes them on to the task, and all four places ask `dataflow/src/task/homes.rs`.
Nothing is stored or sent, so the fix needs no format. A quiet partition's windows now also close by its new shard's ticks, and not ten seconds later.

| option | verdict |
| --- | --- |
| Lower a tick's time by its own stamp's lead. | That is a guess. Here the old shard led by 0.3 s, and the new one by 1.2. |
| Take the least time of all shards' last ticks. | It is sound, but delays every window by a round. |
| Raise a record's time to the watermark. | No record is late then, but its time is no longer the logged one. |
| A tick names the inputs that are at home on its shard, which refuses it if one has left. | It is sound, but waits for format 23, makes ticks larger, and loses a round whenever the ticker's catalog is stale. |
| **The read tells the task.** | Chosen. |

**Tests.** `sim/tests/simulator/moved_partitions.rs`, and the seed.

**Cost.** In a feed that runs ahead, a moved partition follows the log's clock ten seconds behind until its first record on the new shard.
