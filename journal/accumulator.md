# The Kafka door merges small batches, and holds back bulk when commits are slow

**Decision.** Each stream has a queue for each shard in the door. Small batches of a partition become one batch there, with each producer's sequence
numbers beside it. A stream that only feeds windows is throttled by the latency of its own commits. With 100 producers at 2,000,000 events/s, p50 fell from
131–204 ms to 55–70 ms on the same machine, and a replica writes fewer bytes than the producers send. The target of 20 ms is still missed.

## The problem

A fleet in which every producer writes to every partition sends batches of one or two records: about 520,000 a second for impressions alone. Each was
decoded, checked against its producer's numbers, indexed and pushed, on the log thread of all three replicas, and each carried a header of 61 bytes. Even six
producers with a 5 ms linger send 240,000 such batches a second. And since bids, impressions and clicks shared one queue, a slow disk delayed them all alike.

## Merging

These were compared by argument. Only the last was built.

| option | why not |
| --- | --- |
| One command for many requests, with the batches as they came | It saves requests, but not slices or bytes. |
| One slice of several batches, laid end to end | The shard could cut a retry out of the middle. But the headers stay, nothing compresses, and every reader must learn that a slice has several batches. |
| **One new batch, with the producers' numbers as its parts** | Readers do not change. The price is that a retry cannot be cut out of a compressed batch. |

So the shard takes a merged item whole or not at all. If any part is a retry or out of sequence, the door sends the parts again singly. That is rare, since it takes a
failure. Nothing may overtake those parts meanwhile: a forgotten producer may start at any number, and a later batch would shut out the earlier one. So a
queue sends nothing behind a merged item until that is answered. A property test shows that merging changes no batch's fate.

The merged batch first used the last codec that any producer had used on the stream. That was wrong: a consumer of other partitions met a codec that it lacked. It is now compressed only if all its producers use the same codec.

**Who lingers.** Merging needs a few milliseconds of gathering, which a click must not pay. We thought of telling the streams apart by their rates. But with
few partitions, clicks are as dense as impressions, so the job says it: the planner marks what only feeds windows as bulk, and billing calls impressions normal.
A producer with five requests open is blocked by our lingering, so then the queue goes at once. That is always so for librdkafka, which sends one partition a request.

## Holding back bulk

Nothing can overtake an entry in a Raft log, so priority has to be admission. Separate shards for bulk would give true priority, but would double the groups and
their packets, and could not take topics that were made before their job. We did not build that.

The first throttle took any commit that was 10 to 20 ms slower than the quickest for a queue. **On a machine that was merely noisy, it starved the bids:** at
1,000,000 events/s beside other work, they fell to a quarter of their rate before any disk was held, and never caught up. It now compares with twice the mean of the
last minute or so, up to 45 ms above the quickest. Its window also began unlimited, and one run under held disks had two seconds in which bids flooded and impressions stood still.
We suspect a change of leader, but did not keep the logs. The window now begins at 256 KiB.

A connection that also carries clicks is never held back, since its answers go in order. That is why bids need producers of their own.

A review found that batches whose requests had timed out stayed in the queue, in front of their own retries, so that an overload could last for ever. A batch is now
refused after three quarters of its request's timeout.

## Figures

`bench/billing` with franz-go, a 5 ms linger and default settings, on a 32-core machine; three runs of each in turn, of 22 to 30 s. Every answer was right.

| 2,000,000 events/s | `1cbf7d5`: p50 / p99, ms | `a95e847` | bytes a replica beyond those sent |
| --- | --- | --- | --- |
| 6 producers | 26 / 62, 25 / 291, 28 / 179 | 50 / 111, 39 / 81, 34 / 64 | +48, then +11 |
| 100 producers | 204 / 383, 161 / 317, 131 / 375 | 70 / 184, 59 / 153, 55 / 140 | +48, then −8 |

The first row's p50 got worse because of [value logs](value-logs.md), and was mended there. These machines were slow that day: `1cbf7d5` has had a p50 of 11 ms with such a load.

Then, near `5223720`, three runs of 13 s each, with one thing changed:

| | p50, ms | log's cores |
| --- | --- | --- |
| 6 producers | 26.6, 23.7, 25.5 | 4.5 |
| two threads in each door | 24.3, 25.9, 21.8 | 4.9 |
| a third proposal never waits for company | 25.7, 25.3, 24.2 | 4.7 |
| 100 producers, clicks with no linger | 63, 64, 62 | 5.5 |
| the same, three threads in each door | 54, 58, 63 | 6.3 |

None of these was kept. A single run with no lingering in the door met a stretch in which the host took the machine's time, and says nothing.

## What is left

**We did not find one bottleneck behind the 25 ms.** Tasks' own meters put about 13 ms between a click's stamp and the ledger's commit, or 4 ms for each commit. The rest is the linger, the
client's encoding, the door and the consumer's fetches. Every thread on the way is half to two thirds busy, and a fifth to a third of the log's thread goes on waking other threads.
With 100 producers the load generator itself takes 16 of the 32 cores. We would next trace single clicks on a machine where the load runs elsewhere.

We had expected merging to make the log's thread nearly idle. It still checks every original batch against its producer's window, a cache miss each, and that was a fifth of its time.
