# Where the time went before the work on the tail

**Finding.** The first fixes for format 23 cost no time that three runs can show. A charge takes 17 to 19 ms, where [the hardware could need 6](where-the-time-goes.md#the-first-table), and the p99 is 52 to 237 ms.
The median is three commits, each with a wait for the beat. The tail is the disk's slow spells, in which a charge takes three to five times as long as one outsider's sync.

These are runs of `bench/billing --seconds 130 --phases --job='--param horizon=70s'` on one machine of 32 cores with one disk: 2,000,000 events/s on 400 tasks.
That `horizon` has both builds keep the same state. The builds ran in turn, and every answer was right.

| build | each run, p50 / p99 in ms | worst second's p99 | cores | seconds for which the host kept the cores waiting |
| --- | --- | --- | --- | --- |
| 0.6.0 | 21.9 / 326, 17.4 / 116, 18.9 / 69 | 494, 259, 184 | 8.4, 8.9, 8.8 | 3, 2, 2 |
| `fdc4ad1a` | 19.2 / 237, 16.9 / 52, 17.8 / 75 | 475, 118, 303 | 8.9, 8.8, 8.3 | 6, 2, 2 |

## The phases

These are of the third run of `fdc4ad1a`, which is the middle one. The last column is the p99 of its first and worst run.

| on a click's way, ms | the least | p50 | p90 | p99 | mean of the median process | of the last | p99 in the worst run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The producer's linger and send, and the broker's checks | 3.0 | 4.5 | 7.6 | 14.5 | 4.8 | 4.8 | 22.6 |
| The broker's queue | 0 | 0.08 | 0.56 | 4.6 | 0.33 | 0.34 | 6.1 |
| Waiting for the beat | 0 | 1.1 | 1.9 | 5.2 | 1.2 | 1.2 | 7.2 |
| A write of the log | 0.7 | 0.73 | 2.1 | 6.1 | 1.1 | 1.1 | 6.6 |
| A replica's sync, with its wait to begin | 0.7 | 1.1 | 5.0 | 10.9 | 2.0 | 2.0 | 14.0 |
| A commit | 0.8 | 1.5 | 5.8 | 12.1 | 2.5 | 2.5 | 16.7 |
| A task's wait for its turn | 0 | 0.33 | 1.5 | 3.7 | 0.63 | 0.66 | 4.9 |
| **From the click's stamp to the join's** | 0.95 | 4.1 | 10.0 | 19.6 | 5.6 | 5.7 | 27.7 |
| **From the join's stamp to the ledger's** | 0.95 | 4.0 | 10.0 | 19.9 | 5.4 | 5.5 | 30 |
| **From the ledger's stamp to a fetch** | 0.85 | 2.1 | 6.9 | 13.6 | 3.2 | 3.3 | 20.2 |
| **All, with the consumer** | **6** | **17.8** | | **75** | | | **237** |

The median second had 16.3 / 28.

| stage, mean from input to marker | half of the tasks | 90% | the last | why it was last |
| --- | --- | --- | --- | --- |
| join | 5.6 | 5.8 | 5.9 | It had the usual number of records. |
| ledger | 5.7 | 5.8 | 6.1 | It had fewer records than most, so not more work. |

| threads, in cores | computing | in the kernel | waiting for a core |
| --- | --- | --- | --- |
| tasks | 3.9 | 0.45 | 0.19 |
| the log's | 1.2 | 0.63 | 0.11 |
| the broker's | 1.1 | 0.24 | 0.69 |
| applying for followers | 0.28 | 0.01 | 0.09 |
| reading, and reading back | 0.12 | 0.16 | 0.27 |
| upkeep and others | 0.15 | 0.10 | 0.29 |

In each second, the three log threads worked for 1.4 s, and waited 1.2 s for a message, 0.20 for the disk and 0.17 for the beat.

## The slow seconds

These are of the first run of `fdc4ad1a`. Each row has the longest that anything of its kind took in that second, in ms.

| second | the charges' p99 | a commit | a write of the log | an outsider's sync | a task's turn | MB written | MB read |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the median | 30 | 7.3 | 6.3 | 5.4 | 2.1 | 321 | 237 |
| 55 | 134 | 67 | 42 | 46 | 5.2 | 272 | 203 |
| 100 | 264 | 101 | 101 | 73 | 6.3 | 250 | 194 |
| 101 | 449 | 134 | 117 | 105 | 5.2 | 234 | 166 |
| 104 | 475 | 168 | 117 | 103 | 10.5 | 253 | 177 |

No machine or task is a straggler. The disk is slow for every writer, and the nodes go on reading back three quarters as much as they write.
