# Acknowledge librdkafka's packets at once, and offer a profile-guided build

Both were timed in the same three pairs of runs, in turn, on an otherwise idle machine of 32 cores, with the shape that the job picks: 12 partitions. Its cores waited 4 to 7 s for their host in each
96 s, and 22 s in the second run without the changes. Each run lasted 13 to 20 s with `--attribution 10s --grace 2s`, so there was little state. Every answer was right. Latencies are p50 / p99 in ms.

## Quick acknowledgements

**The problem.** librdkafka sends a request for each partition, and its older versions leave Nagle's algorithm on. The second request then waits in the client's kernel until the first is acknowledged, and the node's kernel
delays that until it has an answer to send. So a window of five requests shrinks to about one for each commit. A study on 200 partitions measured 94 / 1,057 that way, and 34 / 346 with `TCP_QUICKACK` after each read.

**Decision.** A node sets that option after it has taken requests from an idempotent librdkafka producer whose window is not yet full.

| 300,000 events/s from librdkafka 2.0 | Before | After |
| --- | --- | --- |
| Six producers, with Nagle | 12.7 / 26, 12.9 / 27, 12.9 / 27 | 10.9 / 17, 11.1 / 17, 10.8 / 17 |
| The nodes' cores | 3.0 to 3.1 | 3.3 |
| Fifty producers, without Nagle | 19.6 / 34, 29.4 / 66, 21.5 / 45 | 21.4 / 39, 20.5 / 36, 20.1 / 37 |
| The nodes' cores | 2.9 to 3.5 | 3.4 to 3.5 |

The gain costs a quarter of a core. We expected clients without Nagle to pay for the further system call and packet, and were ready to tell them apart by their version. No cost showed, so there is no such check.
Producers that are not idempotent are left alone: the study found them at 22 / 38 with Nagle, which only makes their requests cheaper.

## A profile-guided build

**The problem.** The profile is flat, so no one function is worth tuning, and this works on all of them.

| 2,000,000 events/s from six franz-go producers | Latency | Nodes' cores | Workers' cores |
| --- | --- | --- | --- |
| The release build | 13.1 / 23, 13.4 / 23, 12.7 / 21 | 3.7 to 3.8 | 2.3 to 2.4 |
| `bench/pgo` | 12.5 / 22, 12.8 / 22, 13.3 / 25 | 3.3 to 3.5 | 1.9 to 2.0 |

It trains on the built-in benchmark, so it needs neither Go nor Python. That is another client, with other rates and shapes than those timed, so the gain does not come from training on the test.
It trains no SQL, no wide events and no binary formats, and those were not timed. Code that training never reaches is optimized for size, and may be slower.

It is not the default, because it takes two builds and a running cluster, and needs LLVM's tools. A benchmark kills its processes, so their counters must be mapped to files. Such files announce profiles of values that they lack,
which `llvm-profdata` calls truncated. The study patched the files; turning those profiles off with `-disable-vp` does the same.

## Not built: a lane for clicks

The study named each node under a second broker id, so that unchanged clients open a connection for clicks alone, and spaced the answers on the other. With 100 producers at 200,000 events/s, requests fell from 35,300 to 12,300 a second
and the broker's cores from 1.75 to 1.21, at the same latency. It needs a second port for librdkafka, which merges ids that share an address, and every answer that names a broker must learn the ids.
