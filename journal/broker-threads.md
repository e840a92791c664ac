# Where the Kafka broker's work runs

**Decision.** A job's urgent input is queued on the log's own thread, and is not merged. Many producers are spread over a few threads, and large requests and merges go to a pool.
With 100 producers at 2,000,000 events/s, p99 fell from 179–627 ms to 146–160 ms. The p50 went from 66–223 ms to 63–75 ms, so **the goal of 20 ms is still missed.**

## The problem

Each node had one thread for all Kafka clients. With 100 producers it was 80% busy, and a click waited there behind the merging of impressions. It then waited for the answer to any merged
command before it. The command was encoded, checksummed, copied through a pipe and decoded again on its way to a node in the same process.

## The options

These were weighed by argument and from profiles. Only the last was built.

| option | verdict |
| --- | --- |
| All Kafka requests on the log's thread | That thread is 70% busy already, and the requests need another 80%. A producer's clicks and bids share one request, so the clicks cannot go there alone. |
| Waiting fetches on the log's thread | It would save a charge one wake-up of about 40 µs. But a fetch can name 100,000 partitions, and Raft would wait for it. |
| More threads that steal work from each other | [Measured before](accumulator.md#figures): 0.4 to 0.8 more cores, for little. |
| **Tasks that move to the thread that suits what they have lately done** | A light load stays on one thread, and pays for no further wake-ups. |

A connection or a queue is a boxed future, which can ask to be spawned again on another runtime. A queue has its own typed connection to the node, with no session. While it lingers it does not listen for
arrivals, and a request waits for its slowest batches first, so that each is woken about once.

A shard checked each part of a merged item twice in a tree, and copied a window of about 500 bytes in case it had to undo that. It now claims the sequence numbers in a first pass, through a hash map.
We did not lay a producer's partitions out in an array. A merged item has one partition and many producers, so there is a lookup for each part in any case.

## Figures

`bench/billing` at 2,000,000 events/s on 32 cores, three runs of each in turn, of 13 to 17 s. Every answer was right. The steps were timed together, so **we do not know what each gains by itself.**
Both commits have typed local messages, whose gain was not timed. The host took time from the first run of the first row, which did not hold its rate, and from the third runs.

| | `13ca8c84`: p50 / p99, ms | `1acd7ed1` | nodes' cores |
| --- | --- | --- | --- |
| 100 producers | 223 / 627, 92 / 253, 67 / 179 | 63 / 146, 75 / 160, 68 / 158 | 5.3–5.8, then 6.0–6.1 |
| 6 producers | 27 / 46, 26 / 46, 58 / 143 | 23 / 44, 23 / 41, 31 / 69 | 4.2–4.5, then 4.8–4.9 |

**It costs about 0.4 cores.** We had expected to save CPU, and we had expected the broker's thread to be what held 100 producers back. Now no broker thread is over 32% busy, and the p50 has hardly moved.
The machine as a whole is 80% busy, and the load generator takes 14 of its cores. The broker's profile is flat: apart from the allocator, no function has much over 5%. It takes about 1,400 ns an event, where validating and merging need 75.

## What went wrong

- The reader of frames warned a node's peers before a huge record, so that they would wait longer for it. Typed messages lost that. On a crowded machine, a request of 16 MiB then cost the leader its lead in 6 tries of 20,
  against none of 20 before. With the warning back it was none of 30.
- The profile showed a checksum of every record, which franz-go should not need. It asks for a newer ApiVersions than we have, and our refusal listed all APIs, so it never asked again and never gave its name.
  The refusal now lists one API, as Kafka's does. This came after the figures above, as did a short time slice for the connections' threads.
  With both, and with the new engine and direct writes, three runs of `4f19571f` alone gave 63 / 211, 58 / 186 and 61 / 142 ms from 100 producers.

## Deleted

The in-memory pipe, the accumulator's use of a session, and the codec that a queue remembered for all of a stream's producers.
