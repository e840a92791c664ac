# A lost rack: surveys for metadata, and a pause before dialling the dead

**Decision.** In a cluster of over 12 nodes, a node gets the facts for Kafka's metadata, a *survey*, from two followers of the control shard (`kafka/src/survey.rs`). A survey lists
only nodes that have answered. A client of the log dials a dead node ever less often, down to once in 4 s, until some work waits for that node (`log/src/client/vigil.rs`).

## The problem

On 220 one-core machines at 4,400,000 events/s, a rack's processes were killed. Some charges waited 18 s, and the p99 stayed over 4 s to the end of the run. After a rack had gone silent,
two producers of eight spent 25 s dialling it. There were three causes.

1. **Metadata came from nodes that had never looked.** A Kafka client asks a random broker. That one had half a second in which to connect to 219 others and have 71 shards commit a query.
   After 25 ms it also asked every follower, and again each 25 ms. franz-go waits 5 s after an answer that lacks a leader, and then draws another broker. Meanwhile a node that had not yet
   failed a probe was listed as alive, and a client that drew it dialled for 10 s. This is from the code of both sides. We did not trace those runs.
2. **Everyone dialled the dead.** Each session tried each dead node that it had ever used every 50 ms. With 7 of 53 machines dead, the median machine opened 173 connections a second.
3. **A full machine starves its worker.** The tasks that lagged at the end were a few joins beside leaders with no idle time. The worker is one of about six runnable threads there, and got 12 to 15% of
   the core, which is just what it needs. So a slightly slower machine never caught up. [Pacing the producers](answer-pacing.md) makes room.

## Options for metadata

| | |
| --- | --- |
| Leaders in the catalog, pushed to every node on change | Not built. Any node would answer at once, but a client asks at the worst moment. In a trace, franz-go asked within milliseconds of a kill. An answer from before the election would name the dead leader, and the client would not ask again for 5 s. It also needs the controller, which may be on the lost rack. |
| Every node keeps a connection to every other | The mesh that cells removed. |
| List only leaders as brokers | It needs no probes, but tools would show a third of the cluster. |
| **A few nodes survey for all** | Built. An answer still rests on commits made after the question, and still waits out an election. The cost follows the number of surveyors, and not the number of nodes that clients have drawn. |

Two surveyors are asked at once, so that one has its connections ready when the other's rack goes. They use nothing of the control shard but its list of replicas. If none answers, a node
surveys for itself. When a displaced leader is silent, the rest of its rack is probed again at once.

## Result

On 130 one-core machines at 2,550,000 events/s, with one standby and franz-go at its defaults, a rack of 16 was killed. The worst wait in the 55 s was 695 ms, and the p99 of the second
of the kill was 366 ms, against about 200 before and after it. The median follower then opened one connection a second. On 220 machines at 4,400,000 events/s and with no standbys, the longest wait was 2.4 s,
and the cluster had caught up after four. With a rack of 100 machines cut off before the clients started, it was 652 ms. The runs are in [benchmarks.md](../docs/benchmarks.md#cells).

## What failed, and what stays

A node hangs up on a request for metadata if none of five witnesses answers it. Those were the five next ids. A test that froze the control shard's replicas, which have the first five,
had the last node hang up for ever. A rack with neighbouring ids would have done the same. Witnesses are now spread over the ids.

Before the change, a run on 53 machines had a wait of 6 s after a kill. Its victims went by clocks that were not in step. If a rack dies over tens of milliseconds, a client can be told of a leader that is
about to die, and franz-go then waits its 5 s. Nothing here cures that, nor the 20 s for which a client at its default timeouts waits at a node that has gone silent. The
[advised settings](../docs/kafka.md#settings-for-quick-failover) are for both.
