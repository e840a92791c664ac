# What the fixes cost

This compares `76aff74`, from before [the bug fixes](bugs/README.md), with `6a37088`, after all of them but one line in the check of a vouch. It measures the fixes together, and does not say which of them costs what.
Each commit had three runs of each of the commands below, in turn. Every answer was checked, and was right in all 18 runs. Each figure is a median, with its range in brackets. Times are in ms.

| at 500,000 events/s | `76aff74` | `6a37088` |
| --- | --- | --- |
| billing's p50 | 9.2 (9.2 to 10.2) | 10.4 (9.7 to 10.6) |
| billing's p99 | 16.8 (15.9 to 22.8) | 20.9 (17.5 to 22.3) |
| cores of log nodes and workers | 6.00 (5.85 to 6.44) | **7.27** (7.23 to 7.50) |
| cores of workers alone | 2.55 (2.46 to 2.80) | **3.55** (3.53 to 3.75) |
| a log leader's failover | 50 (40 to 51) | 48 (45 to 49) |
| a takeover, until all of its tasks have committed again | 216 (214 to 224) | 215 (214 to 216) |
| the longest that a charge waited in that takeover | 103 (94 to 113) | 110 (105 to 122) |

**Billing takes a fifth more processor time**, nearly all of it in the workers. We have not taken a profile, so the cause is not known. The ranges of the times overlap, so three runs do not settle them,
but p50 and p99 were higher by the medians in each of the comparisons on this page. The host kept the machine's cores waiting for 13 s during the slowest turn of `76aff74`, and for 1 to 5 s during those of `6a37088`.

At 2,000,000 events/s, [three of six runs](audit.md#speed) of `b90fd23` missed the target, and none of three of `76aff74` did.
A comparison with `d4cf0cb` found that [a takeover stalled other tasks](bugs/taking-a-task-stalled-its-thread.md), whose p99 went from 21 to 330 ms. The takeover at `6bb9519`, below, shows that this is gone.

## The commands, and their runs at `6bb9519`

Each commit was built with `cargo build --release --bin tagline`. The cluster and the load shared one virtual machine with 32 cores (AMD EPYC), which ran nothing else.
The commits took turns, three times each, and no run was left out. Each figure is a median, with its range in brackets. Times are in ms.
The host kept the machine's cores waiting for about 1 s at most during each turn.

    tagline bench billing --rate 500000 --seconds 20 --warmup 5 --attribution 10s --json

| billing | `76aff74` | `6bb9519` |
| --- | --- | --- |
| p50 | 9.2 (8.6 to 9.2) | 9.7 (8.9 to 9.9) |
| p99 | 15.9 (15.0 to 19.5) | 17.2 (15.7 to 18.1) |
| the worst second's p99 | 20 (18 to 32) | 21 (21 to 24) |
| cores of log nodes and workers | 5.92 (5.73 to 6.26) | **7.25** (6.88 to 7.29) |
| cores of log nodes | 3.44 (3.37 to 3.60) | 3.72 (3.64 to 3.76) |
| cores of workers | 2.48 (2.36 to 2.66) | **3.53** (3.24 to 3.53) |

    tagline bench recovery --kill log-node --rate 500000 --attribution 10s --after 10s --json

| a log leader is killed | `76aff74` | `6bb9519` |
| --- | --- | --- |
| the longest that a charge waited | 44 (39 to 44) | 44 (41 to 45) |
| p99 meanwhile, of charges that avoid that node's shards | 13.0 (12.2 to 14.4) | 13.6 (12.5 to 17.8) |
| p50 of the run | 6.3 (6.3 to 6.4) | 6.8 (6.4 to 7.1) |
| cores of log nodes | 2.89 (2.89 to 2.89) | 3.02 (2.98 to 3.06) |
| cores of workers | 1.98 (1.97 to 1.99) | **2.63** (2.53 to 2.67) |

    tagline bench recovery --kill rack --rate 500000 --attribution 10s --after 10s --json

| a worker with an eighth of 400 tasks is killed, with no standbys | `76aff74` | `6bb9519` |
| --- | --- | --- |
| until all of its tasks have committed again | 211 (206 to 215) | 220 (201 to 222) |
| the longest that a charge waited | 95 (84 to 102) | **105** (103 to 114) |
| p99 meanwhile, of charges that avoid those tasks | 18.1 (16.9 to 18.2) | 21.6 (17.4 to 24.3) |
| p50 of the run | 6.1 (6.1 to 6.6) | 6.5 (6.1 to 6.7) |
| cores of log nodes | 3.63 (3.59 to 3.68) | 3.76 (3.73 to 3.77) |
| cores of workers | 2.02 (2.01 to 2.16) | **2.67** (2.63 to 2.73) |

## Billing again, at `4abde0e`

The first command was repeated in the same way after later fixes. All six runs were right. The cost is as before.

| billing | `76aff74` | `4abde0e` |
| --- | --- | --- |
| p50 | 9.7 (8.8 to 9.8) | 9.8 (9.4 to 10.0) |
| p99 | 17.2 (17.0 to 78.3) | 17.5 (16.4 to 19.2) |
| cores of log nodes and workers | 5.92 (5.72 to 6.08) | **7.35** (7.07 to 7.36) |

In the run with a p99 of 78.3, the host kept the machine's cores waiting for 10 s. The failover and the takeover were not measured again.

## What was not measured

All runs kept up with their load, but they are shorter than a window, so none counts as [held](../docs/billing.md). They had a sixtieth of the default attribution's state.

- Processor time at any other rate. At 2,000,000 events/s, [earlier commits](earlier-benchmarks.md) took 8 to 9 cores against a target of 10, so that target may now be missed.
- An idle job, the marker storm, the log by itself, catching up, and bytes written to disk.
- A takeover with large state or with standbys, a node's restart, a restore, a network partition, and planned changes.
- Several machines, TLS, and Kafka clients other than the built-in one.
- Availability that a fix gives up by refusing or waiting. The page of [each bug](bugs/README.md) describes that.

## Age and forwarding

Here "this one" is the tree before the crates were split, and "the last release" is `be6f487`.
The command is `bench/billing --rate 2000000 --seconds 85`, with an attribution of 60 s and a grace of 10 s. The cluster and the load shared one virtual machine of 32 AMD EPYC cores,
on a contended host. The two releases ran in turn, and every run is shown. All were right and held their rate.

| | p50 | p99 | worst second's p99 | latest `spend` row | cores, log and workers | workers' MB |
| --- | --- | --- | --- | --- | --- | --- |
| the last release | 36, 32, 23 | 100, 113, 59 | 188, 223, 115 | 2,582, 2,947, 2,952 | 12.3, 12.1, 12.9 | 1,895 to 1,902 |
| this one | 24, 26, 28 | 69, 66, 90 | 205, 141, 170 | 4,299, 4,446, 4,180 | 12.3, 12.3, 12.1 | 2,169 to 2,173 |
| this one with `--misplace`, so that every impression and click is forwarded | 85 | 234 | 510 | 4,420 | 13.2 | 2,202 |

Charges' latency and CPU are level. Workers take 14% more memory, and **`spend` rows come about 1.4 s later**, which is near their limit of 5 s.
Both releases miss the target p50 of 20 ms here. With every event misplaced, the target p99 of 150 ms is missed too.
