# The join's changelog: copies, or references into its input

## The problem

At 2,000,000 events/s with an attribution of ten minutes, three replicas filled a disk of 79 GiB in nine minutes.
A temporary counter in `Store::index` said where the bytes go. This is one replica's share of each event, in one run of 70 s each:

| bytes written an event | before (`011589c`) | packed (`153eb77`) | kept for |
| --- | --- | --- | --- |
| bids, impressions, clicks, as the producers compressed them | 27.2, 14.6, 3.2 | the same | 10 s |
| the join's changelog | 18.3 | 13.0 | the attribution |
| shuffles, and the ledger's changelog | 2.7 | 2.7 | seconds |
| outputs | 4.3 | 4.4 | 7 days |
| heads of records, entries and frames; padding (about 0.3 of each) | 3.9 | 4.0 | with their segment |
| tables: the index, and the changelog and outputs moved out of dead segments | 21.9 | 17.9 | as those |
| the rest of what the disk counted, not told apart: metadata, manifests, zeros | 6.8 | 6.0 | |
| **in all** | **103** | **93** | |

Segments, spares included, level off at 7.8 GiB for the three nodes, which is about 18 s of writing. So padding, zeros and late trims
were not what filled the disk. The changelog was: 65.5 bytes for each impression, beside 15.4 of charges. The entry itself took 42.
The rest is window counters, cursors, and entries written again when they are charged.

## The two ways

**Copies, made smaller.** An id is stored in 4, 5, 6 or 8 bits a character, whichever its characters allow (`Packed`), so any string
comes back exactly and none grows. An expiry is a difference from its neighbour's, and a counter's slot a step from the last. The
changelog came to 46.6 bytes an impression. Ids of arbitrary text gain only from the last two.

**References** (`238d5dd`, removed by `022c30c`). The changelog has only runs of offsets, and copies of charged impressions. The task holds
its `impressions` partition until they expire, and a takeover reads and decodes it again. It was built for the race: a standby reads
the input only when it takes over, and inspecting state does not read it at all.

## The race

A quiet 32-core machine, three rounds in turn. `tagline bench billing --rate 2000000 --seconds 70`, and
`tagline bench recovery --rate 2000000 --after 20s`. Every answer was right.

| | copies | references |
| --- | --- | --- |
| bytes to disk an event, three replicas | 281, 279, 278 | 281, 279, 278 |
| the most on disk, GB | **14.5, 14.4, 14.5** | 15.8, 15.9, 16.3 |
| cores | 9.00, 8.83, 8.74 | **8.75, 8.39, 8.54** |
| p50 / p99, ms | 10.2 / 26, 11.3 / 27, 10.6 / 26 | 10.1 / 22, 10.8 / 101, 10.0 / 23 |
| the worst second's p99 | 34, 44, 44 | 31, 371, 32 |
| until 50 tasks commit again, ms | **376, 381, 379** | 567, 570, 678 |

We keep copies. We expected references to write less, and they do not: what they pin lies among dead bids, so the store moves it into
tables, 52 bytes once where a copy is about 26 twice. They keep that much more for the whole attribution, which by our estimate is 27 GB
at ten minutes and would fill the disk again. We do not know the cause of the second of 371 ms.

### On separate machines

Each node has its own disk there, and a takeover reads over the network. 13 machines of 2 cores, 100 tasks, 520,000 events/s for 45 s with an
attribution of 30 s; at 38 s a rack's workers and a log node are killed. `238d5dd` against its parent, three rounds in turn. Every answer was right.

| | copies | references |
| --- | --- | --- |
| p50, ms | 17.9, 16.6, 19.5 | 19.3, 19.1, 21.4 |
| p99, ms | 50, 62, 58 | 90, 206, 53 |
| the longest that a charge waited, ms | **356, 713, 557** | 659, 1,081, 762 |
| cores busy on a machine | 1.25, 1.26, 1.27 | 1.27, 1.25, 1.20 |

Copies had the shorter longest wait in every round. We would not trust the gap in p50: by chance, the hosts took more of the machines' time
during the runs with references.

## Not built

A tag of their own for window counters, trimmed sooner, would save about a quarter of what is kept (an estimate). A replay would then
have two tags with two trim points, and the ten-minute run fits without it. Compressed outputs would need every consumer to have the codec.
