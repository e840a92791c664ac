# What the fixes cost

This compares `76aff74`, from before [the bug fixes](bugs/README.md), with `c0277a5`. It measures the fixes together, and does not say which of them costs what.
Every answer was checked, and was right in all 18 runs.

- **Workers take a quarter to a third more processor time.** That is about 0.6 cores at 500,000 events/s, in all three benchmarks. Log nodes take about 4% more.
  Billing as a whole went from 6.0 to 6.9 cores. We have not taken a profile, so the cause is not known.
- **A log leader's failover is slower.** The longest wait of a charge went from 36 to 45 ms by the medians, and was 81 ms once. Every run after the fixes was slower than every run before them.
- A takeover took 10 ms longer by the medians, and the p50 of charges was 0.4 to 0.6 ms higher in the two benchmarks with a crash. These ranges overlap, so three runs do not settle them.
- Billing's p50 and p99 without a crash are no worse.

## The runs

Each commit was built with `cargo build --release --bin tagline`. The cluster and the load shared one virtual machine with 32 cores (AMD EPYC), which ran nothing else.
The commits took turns, three times each, and no run was left out. Each figure is a median, with its range in brackets. Times are in ms.
The host kept the machine's cores waiting for 7.7 s during the third turn of `76aff74`, and for less than 1 s during each of the others. That turn had the p99 of 32.8.

    tagline bench billing --rate 500000 --seconds 20 --warmup 5 --attribution 10s --json

| billing | `76aff74` | `c0277a5` |
| --- | --- | --- |
| p50 | 9.1 (8.8 to 9.9) | 9.1 (8.7 to 9.3) |
| p99 | 18.7 (15.7 to 32.8) | 15.8 (14.7 to 17.7) |
| the worst second's p99 | 30 (18 to 50) | 22 (21 to 25) |
| cores of log nodes and workers | 6.04 (5.81 to 6.26) | **6.89** (6.62 to 6.99) |
| cores of log nodes | 3.45 (3.40 to 3.59) | 3.63 (3.57 to 3.66) |
| cores of workers | 2.59 (2.41 to 2.67) | **3.26** (3.05 to 3.33) |
| the workers' peak memory, MB | 506 (504 to 587) | 546 (545 to 637) |

    tagline bench recovery --kill log-node --rate 500000 --attribution 10s --after 10s --json

| a log leader is killed | `76aff74` | `c0277a5` |
| --- | --- | --- |
| the longest that a charge waited | 36 (33 to 41) | **45** (43 to 81) |
| p99 meanwhile, of charges that avoid that node's shards | 13.8 (12.7 to 17.0) | 14.3 (13.6 to 14.5) |
| p50 of the run | 6.2 (6.1 to 7.0) | 6.8 (6.6 to 7.0) |
| cores of log nodes | 2.87 (2.85 to 2.88) | 2.98 (2.97 to 2.99) |
| cores of workers | 1.96 (1.92 to 2.08) | **2.55** (2.52 to 2.56) |

    tagline bench recovery --kill rack --rate 500000 --attribution 10s --after 10s --json

| a worker with 50 or 51 of 400 tasks is killed, with no standbys | `76aff74` | `c0277a5` |
| --- | --- | --- |
| until all of its tasks have committed again | 204 (202 to 214) | 214 (204 to 217) |
| the longest that a charge waited | 100 (98 to 120) | 111 (97 to 115) |
| p99 meanwhile, of charges that avoid those tasks | 17.7 (17.0 to 19.2) | 17.9 (17.0 to 21.0) |
| p50 of the run | 6.0 (5.9 to 6.2) | 6.3 (6.2 to 6.8) |
| cores of log nodes | 3.57 (3.55 to 3.60) | 3.73 (3.70 to 3.77) |
| cores of workers | 2.02 (1.96 to 2.04) | **2.66** (2.56 to 2.67) |

## What was not measured

All runs kept up with their load, but they are shorter than a window, so none counts as [held](../docs/billing.md). They had a sixtieth of the default attribution's state.

- Any other rate. At 2,000,000 events/s, [earlier commits](../docs/benchmarks.md) took 8 to 9 cores against a target of 10, so that target may now be missed.
- An idle job, the marker storm, the log by itself, catching up, and bytes written to disk.
- A takeover with large state or with standbys, a node's restart, a restore, a network partition, and planned changes.
- Several machines, TLS, and Kafka clients other than the built-in one.
- Availability that a fix gives up by refusing or waiting. The page of [each bug](bugs/README.md) describes that.
