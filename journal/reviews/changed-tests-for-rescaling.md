# Fault tests that were changed for rescaling, io_uring and this release

A model that made none of these changes compared each test with the one before. Five checks had become looser, and were tightened. The code passed all five as it was.

## Looser, and tightened

| test | what it could miss | now |
| --- | --- | --- |
| The simulator's check for zombies | A zombie passed if its worker held any other task that writes the same partition, in any generation. | Where several tasks come into question, the worker with the last fence must have sent that very row as that task. It passed 260 seeds of `rescale` and 260 of five other subjects. No planted bug trips this check alone, since a zombie's row is also a double. |
| The outage tests, with rescales | Any job was excused if its rows depended on the number of tasks, so a new bug of that kind would have excused itself. | Only the three jobs that used the excuse have it, by name. Without late events, each of their keys must get exactly as many rows as in a live run. Their rows' contents are still not compared after a rescale. [The guarantees](../../docs/guarantees.md#what-is-not-promised) now admit that dependence. |
| The power cut with io_uring | Its shim made each write durable before the submission returned, so a node that did not wait for the completion passed. | A thread makes the write while the node goes on. A node that was changed not to wait passed the old test, and fails this one. |
| The audit's `unbilled` rows after a change of partitioner | A row could be in any partition. | It must be where one of the partitioners puts its id. In other runs, it must be where the job's own does, which is new. |
| `simulate releases` | It accepted the refusal `Rescaling` at any time. | It does so only during a rescale. |

## Left as they are

These were judged by reading.

| test | judgement |
| --- | --- |
| `visible_ring.c`, in chaos, the cases and the audit | It holds a write back before the kernel has it, so it hides no early acknowledgement. That fault was in the shim of the power cuts. io_uring is off by default, so these runs do not use it now. |
| The audit's two forgeries of a late click | They change the oldest late click, and no longer one with a time of zero. The same rules must catch them. A run with no late click would fail. |
| `kill` in chaos | It forgives only a process that had been asked to stop. It does not see whether that one ended well. |
| The audit's sizes of heavy events | They lie on both sides of the new limit, as they did of the old. |
| The deploy suite; the sessions of a window's late rows; `compacted-topic-outlives-a-loss` | Each demands more than before. |
| The accumulator's tests of overload | They went with their mechanism. The new ones bound both the rate and the delay. None measures how soon bulk regains its rate after a long overload, as one old test did. |
| The packets of 53 machines | The limits are the same, but it names 16 shards, so it no longer tests the default. |
| Nexmark's events | They come from the benchmark's generator, with the same number, disorder, nulls and faults. |
| The test of a silent rack | The first answer is judged as before, 20 ms after the freeze. The limit on connections is lower, but it is met once they have settled, so it would miss many that are opened only briefly. |
| `simulate tables`, which is new | Joins are always judged exactly. If any clock may have jumped, it does not notice a window that is missing or counts too little. |
| The model of joins to a table | Only the expected answer changed, with the promise about tombstones. The seeds, the faults and the exact comparison are the same. |
| `job-reads-a-compacted-input` | The old limit counted records, where the promise is in bytes, so it was wrong. The assertions are the same, and compaction now presses harder on the job's hold. The case no longer tests the default ratio. |
| `hung-shard-holds-up-other-fetches` | Its scene follows the new placement of replicas. The faults, the consumers and the limit are the same. |
| Billing's model | It has the same seeds on more threads, and seed 104 again. |

## Not a test: the check of founders

A node that starts on an empty directory used to compare every shard's founders with its own `--create`. It now compares only the first founder and the number of replicas of two shards, and that it knows their founders.
So it joins although `--shards` differs. That was needed, since the default placement has changed since the last release. It risks no record: the node brings none, and takes the cluster's topology.
`tagline init` still refuses founders whose options differ.
