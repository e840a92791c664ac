# Reading a backlog

**Decision.** A read of a partition's past is parked between fetches, and its batches go to the socket without being copied. One consumer then read 1,570 to 1,900 MB/s instead of 740 to 870,
for a third of the CPU. Beside a job's urgent input, such reads and other topics' large writes share one rate, which follows that input's commit latency.

## The problem

For each partition, each fetch made two searches of a commit each, and subscribed afresh, so nothing was read ahead. Every byte was copied about six times between the store and the socket, and most of that was on the one thread that also served clicks.

## The options

These were weighed by argument. Only the last was built.

| option | verdict |
| --- | --- |
| `sendfile`, as in Kafka | Our pages have checksums between the bytes, and a stored batch lacks its offset. |
| Prefetch the next fetch's range | It hides the searches, but each still costs the shard a commit. |
| A read for each fetch session | Not every client opens a session, and memory would grow with the consumers. |
| **Park up to 48 reads on the node, under their next offsets** | Any connection can take one up. A fetch that finds none searches as before. |

Only a batch's header is copied, to be given its offset. The library still encodes the answer, without the records, and those are spliced in. The store's two copies remain.

## Figures

`bench/backlog`: 2 GB of 1 KB records in 12 partitions, three nodes, franz-go, every record checked. These are the ranges of three runs of each, in turn. Kafka syncs each write too.

| MB/s, and nodes' CPU seconds a GB | `13ca8c84` | `1acd7ed1` | Kafka |
| --- | --- | --- | --- |
| write | 472–550, 7.2–8.1 | 447–524, 7.7–9.0 | 193–219, 20.9–23.7 |
| read | 738–842, 2.9–3.4 | 1,569–1,897, 1.0–1.2 | 1,208–1,358, 1.8–2.1 |
| read again | 799–869, 2.8–3.2 | 1,600–1,816, 0.9–1.1 | 1,268–1,470, 1.1–1.4 |
| eight readers | 2,138–2,252, 2.8–2.9 | 4,700–5,447, 1.6–1.8 | **5,250–5,915, 1.2–1.4** |

Kafka is still ahead with eight readers, and our writing became about 5% slower. All three read from the page cache: these runs came before the store wrote directly.
Three runs of `4f19571f` alone, which does, were much the same: 437–533 MB/s written, 1,609–1,769 read at 1.0–1.2 CPU seconds a GB, and 4,804–4,991 with eight readers.

## Yielding

Filling a topic had taken billing's p99 from 9 to 179 ms, and eight readers of a backlog had taken it to 93. A window for each queue, as bids have, would not cover readers. So the node has one rate for both.
It falls by 30% in each 20 ms in which urgent commits take half as long again as they do alone, and a millisecond more. Otherwise it grows by 5%. It has a floor of 32 MB/s, because a throttle without one [once starved the bids](accumulator.md#holding-back-bulk).
A producer is slowed by leaving its next request unread, so nothing queues in the node.

In three runs of `4f19571f` at 500,000 events/s, each second's p99 was 13 to 15 ms with billing alone. **Beside a fill it was still 26 to 60 ms,** although the fill was held to 104 MB/s, which is about the floor.
Beside two readers, who got 780 MB/s between them, it was 16 to 29 ms. We suspect that the fill's batches of 1 MB each hold up the commits behind them. There was no run in turn without the limit.

Impressions now have a window too, but it never falls below 1 MiB, where that of bids falls to 8 KiB. Clicks have 16 MiB of room that no other stream can take. [A pace](overload.md) has since replaced both windows.
