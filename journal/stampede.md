# What a takeover does to the tasks around it

## The problem

When a rack of 50 tasks is lost, the other workers restore them while they go on with their own. Charges that avoid the lost tasks must
keep a p99 under 150 ms. At 200,000 events/s they do, by a wide margin. At 2,000,000 *with standbys* they did not: 166 ms. That was a surprise,
since with standbys there is nothing to restore before the tasks run again. But 100 new standbys have to be built.

All runs are `tagline bench recovery --rate 2000000 --after 25s --standbys 1`, with a chaos soak running on the same machine.

## What was tried

| | bystanders' p99 | worst second's p99 of all charges |
| --- | --- | --- |
| as it was | 166 ms | 326 ms |
| standbys take their turns after running tasks | 187 ms, 20 ms | 455 ms, 324 ms |
| replays keep less on the way: 128 KiB for a standby and 1 MiB for a takeover, instead of 4 MiB | 22 ms | 377 ms |

The first guess was the worker's thread: a restoring standby takes a millisecond for each turn, and gets as many turns as anyone. Giving it
the last turn changed nothing that stood out from the noise, so it was not kept.

The second was the connection. A replay reads from a follower, but that node leads other shards, and a thread has one connection to each node.
Fourteen replays with 4 MiB each put 56 MiB in front of the next click. The smaller windows were kept, since that queue is real and a cold
restore of 80 MB is no slower for it (2.8 s against 3.1 s). One run does not prove that it was the cause.

## What is left

Some seconds after the crash are still slow for everybody. Seven threads then carry 400 tasks and 400 standbys, which is probably close to
all that they can; `--worker-threads 2` is the thing to try. The design also wanted replays on connections of their own. Only copies between replicas have that.
