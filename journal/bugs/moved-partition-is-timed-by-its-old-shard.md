# A quiet partition that has moved is still timed by its old shard

**Found by** the simulator, as `simulate replace --seed 48`, once a new fault had changed what each seed draws. Release 0.6.0 has the same code, but was not run.

**How it showed.** A partition moved to a shard whose stamps ran a second ahead of its logged time. Thirty records that were logged there from 8.2 to 8.7 s came after the old shard's tick of 9.0 s. They were late, and each got a window of its own.

**Cause.** A task takes the shard on which it last read a partition for its home (`dataflow/src/task/log_time.rs`). So the old shard's ticks move the watermark with no allowance until the first record comes from the new one.
That matters only if the idle timeout and the lateness together are under the stamps' lead, which is up to two seconds, plus the difference between the shards' clocks. A source that the log times has no allowance at all.

**It is open.** No cure has been built. These were weighed.

| option | verdict |
| --- | --- |
| Lower a tick's time by its own stamp's lead. | That is a guess. Here the old shard led by 0.3 s, and the new one by 1.2. |
| Take the least time of all shards' last ticks. | It is sound, but delays every window by a round, and changes what stored jobs do. |
| Raise a record's time to the watermark. | No record is late then, but its time is no longer the logged one. |
| **A tick names the inputs that are at home on its shard, which refuses it if one has left.** | This records the fact, and should be built. It needs format 23, and makes ticks larger. |

**Test.** CI runs that seed, and expects it to fail.
