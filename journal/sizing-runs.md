# The runs behind the advice on sizing

[Sizing](../docs/operations/sizing.md) allows a machine of eight cores about 400,000 events/s, because twice that is the most that one was seen to hold. These are the measurements from which its rules were drawn.
All are of billing with three replicas. [docs/benchmarks.md](../docs/benchmarks.md) has the present figures.

## One machine

These are from before `76aff74`. The fixes after it [took about a fifth more CPU](what-the-fixes-cost.md), and [columns](columns.md) have since cut the bytes that are written.

| | at 200,000 events/s | at 2,000,000 | grows with |
| --- | --- | --- | --- |
| cores, log and workers together | 4.1 | 8.4; 9.8 at an attribution of 10 minutes | Less than the rate: under load, markers grow instead of multiplying. |
| written to each of three disks | about 45 MB/s; 65 at 500,000 | about 180 MB/s | The rate. Latency needs an fsync of a millisecond or two. |
| kept on each of three disks | 0.9 GB at an attribution of 20 s | 22 GiB after 10 minutes, at that attribution | State, unread input, and [retention](../docs/operations/retention.md). |

Three log nodes carried 3,000,000 events/s at a p50 of 21 ms.

## Machines of eight cores

| machines | billing's rate | p50 / p99 ms | each machine receives and sends, MB/s | and writes | idle cores |
| --- | --- | --- | --- | --- | --- |
| 12 | 2,000,000 | 22 / 46 | 22 and 15 | 46 | 4.8 |
| 12 | 6,000,000 | 34 / 72 | 62 and 42 | 71 | 3.9 |
| 12 | 10,000,000 | 63 / 180 | 98 and 65 | 104 | 3.4 |

The network had round trips of 2 to 3 ms, and began to queue above 100 MB/s for each machine. At 2,000,000 events/s, 400 tasks had a p50 of 28 ms, where the default of 60 had 22.
[twelve-machines.md](twelve-machines.md) says what limits these runs.

## Many small machines

| machines | shards: first stage + later | billing's rate | p50 / p99 ms | a leader's machine |
| --- | --- | --- | --- | --- |
| 100 of two cores | 24 + 7 | 2,000,000 | 26 / 76 | about a third idle |
| 100 of one core | 24 + 7 | 2,000,000 | 50 / 171 | full |
| 220 of one core | 54 + 17 | 2,000,000 | 40 / 176 | full |
| 220 of one core | 54 + 17 | 4,400,000 | 62 / 1,499 | full |

These runs, the first at `0d3d0e4` and the others at `bbbf7ed`, had eight producers with a 5 ms linger, on a network whose packets cost about 100 µs each. Nearly idle, the same clusters had a p50 of 19 to 21 ms.

On machines of two cores, each with a node, a shard and a worker, 13 to 56 machines carried 35,000 to 50,000 events/s each, with a p50 under 20 ms.
One consumer could not keep up with 100 leaders, and 21 could.
