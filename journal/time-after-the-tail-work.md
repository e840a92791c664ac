# Where the time goes after the work on the tail

**Finding.** One node's stalls and a crowd of librdkafka producers now cost much less. The main job's median fell by 1.4 ms, for 1.2 more cores, and **its p99 is no better:** it was worse in two runs of three.
Three replicas on one disk are slow together, and nothing that was built changes that. [The table before](time-before-the-tail-work.md) has the same method.

## In turn with 0.6.0

Each round ran the three loads on 0.6.0 and then on `58fce441`, on one machine of 32 cores with one disk. Both builds had a `horizon` of `attribution + grace`, so that they kept the same state. Every answer was right.
The host kept the cores waiting for 12, 28 and 32 s in 0.6.0's rounds, and for 102, 31 and 24 s in the others.

| load | build | each run, p50 / p99 in ms | worst second's p99 | cores |
| --- | --- | --- | --- | --- |
| `--seconds 130` | `58fce441` | 14.9 / 1,065, 17.0 / 163, 16.5 / 67 | 1,999, 700, 207 | 9.7, 10.2, 10.2 |
| | 0.6.0 | 18.3 / 106, 17.7 / 79, 17.9 / 122 | 184, 186, 434 | 9.0, 9.0, 9.0 |
| The same with `--stall-syncs 80` | `58fce441` | 19.7 / 106, 16.0 / 91, 17.5 / 97 | 194, 153, 161 | 9.3, 9.9, 9.2 |
| | 0.6.0 | 17.7 / 128, 17.8 / 147, 19.7 / 266 | 324, 311, 1,081 | 8.7, 8.3, 8.9 |
| 100 librdkafka producers | `58fce441` | 54 / 127, 42 / 95, 39 / 90 | 151, 104, 94 | 7.9, 8.7, 8.7 |
| | 0.6.0 | 52 / 230, 55 / 176, 52 / 192 | 301, 283, 272 | 7.9, 8.0, 8.1 |

The first run of `58fce441` did not hold the rate in its last three seconds, in which the disk nearly stopped.

## The phases

These are of the second run of the first load, which has the middle p99.

| on a click's way, ms | the least | p50 before | p50 | p90 | p99 | mean of the median process | of the last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The producer's linger and send, and the broker's checks | 3.0 | 4.5 | 4.5 | 7.3 | 16.4 | 4.9 | 4.9 |
| The broker's queue | 0 | 0.08 | 0.10 | 0.54 | 3.9 | 0.31 | 0.33 |
| Waiting for the beat | 0 | 1.1 | 0.49 | 1.2 | 4.9 | 0.70 | 0.71 |
| A write of the log | 0.7 | 0.73 | 0.65 | 1.3 | 5.2 | 0.85 | 0.86 |
| A replica's sync, with its wait to begin | 0.7 | 1.1 | 1.1 | 2.7 | 9.1 | 1.6 | 1.6 |
| A commit | 0.8 | 1.5 | 1.7 | 3.6 | 10.4 | 2.3 | 2.3 |
| A task's wait for its turn | 0 | 0.33 | 0.26 | 1.4 | 5.3 | 0.61 | 0.65 |
| **From the click's stamp to the join's** | 0.95 | 4.1 | 4.0 | 8.6 | 20.7 | 5.2 | 5.4 |
| **From the join's stamp to the ledger's** | 0.95 | 4.0 | 3.8 | 8.2 | 20.8 | 5.0 | 5.2 |
| **From the ledger's stamp to a fetch** | 0.85 | 2.1 | 2.4 | 5.4 | 14.3 | 3.1 | 3.3 |
| **All, with the consumer** | **6** | **17.8** | **17.0** | | **163** | | |

Half of the joins had a mean within 5.2 ms, 90% within 5.4 and the last 5.6. For ledgers it was 5.3, 5.7 and 6.1, and the last had half the usual records. So no task is a straggler.
Tasks computed for 4.7 cores and spent 0.46 in the kernel. The log's threads had 1.4 and 1.1 with those for sockets, against 1.2 and 0.63 before, and the broker's 1.3 and 0.28.
In each second, the three log threads worked for 1.8 s, and waited 0.89 s for a message, 0.12 for the disk and 0.17 for the beat. The median second of the three runs had 14.5 / 26, 16.6 / 30 and 16.0 / 30.

| run and second | the charges' p99 | the longest write of the log | an outsider's longest sync | MB written | MB read |
| --- | --- | --- | --- | --- | --- |
| the first run's median | 26 | 7.3 | 4.2 | 318 | 262 |
| its second 95 | 113 | 17 | 21 | 302 | 50 |
| its second 128 | 1,999 | 336 | 358 | 75 | 37 |
| the second run's second 92 | 700 | 201 | 138 | 224 | 36 |

## What stands in the way

| goal | result | what stands in the way |
| --- | --- | --- |
| A p50 of 12 on 10 cores | **missed,** with 16.5 on 10.2 | The producer takes 4.5 ms, and each stage 3 to 4, of which a commit is 1.4 to 1.7. [A still shorter beat](a-shorter-beat.md) costs more cores. Taking a commit out would save 1.5 to 2 ms here, and is not built. |
| Half the p99 | **missed** | The disk's spells, which an outsider meets too. Reading back now mostly stops in them, and that did not end them. |
| With stalls, a p99 within 1.5 times that without | met, with 97 against 163, or against 67 in the best run | The spells blur this. [Shorter runs](ahead-of-the-disk.md) had 46 against 45. |
| Half of librdkafka's p50 and p99 | the p99 is met, with 95 against 192, and the p50 is **missed** | [The producers spin](librdkafkas-spin.md) on 15 cores of the same machine. |
| A takeover that has caught up in 3 s | met | [It waited 200 ms at most](scouting.md#in-turn-with-060). |
| On twelve machines, a p50 under 30 and every minute under 150 | **missed** | [Half of the p50 is three commits](twelve-machines-raced.md) through slow tunnels. |

**One doubt remains.** The shorter beat doubles the log's writes, from about 1,550 a second to 2,950, and both of the very slow spells fell in runs that had it. Three runs cannot tell whether it caused them. Race it against a beat of 2 ms before trusting it on a shared disk.
