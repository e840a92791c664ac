# The peers run under the same franz-go load, and workers keep a quarter of the cores

`bench/compare` drives all three systems through `bench/billing`, with each peer at the best settings below. `tagline up` still gives its workers eight threads on 32 cores:
sixteen take 1.1 to 1.4 cores more at 2,000,000 events/s, for no better p50.

All runs were on a machine of 32 cores that did nothing else, and every answer was right. Latencies are p50 / p99 in ms.

## The peers' settings

`bench/compare` used our own client, with one producer for each partition and a 50 ms linger for bids and impressions. No user has that load, and it flattered Tagline: its p50 was 4.8 ms, which is less than franz-go's linger.
So the peers had to be tuned again. Each row is one run of about 35 s, of which 24 are left out, with an attribution of 20 s.

| system | events/s | partitions in, out | threads, or parallelism | commit or checkpoint, ms | latency |
| --- | --- | --- | --- | --- | --- |
| Streams | 500,000 | 3, 1 | 1,3,1 | 500,20,10 | 82 / 122 |
| | | | | **500,10,5** | 63 / 92 |
| | | | | 500,4,2 | fell 18 s behind |
| Streams, with fsync | 500,000 | 3, 1 | 1,3,1 | 500,60,30 | fell 12 s behind |
| | | | | 500,15,5 | fell 25 s behind |
| Streams | 2,000,000 | 9, 3 | 3,9,3 | 500,60,20 | 356 / 1,008 |
| | | 6, 2 | 3,6,2 | 500,80,15 | fell 12 s behind |
| | | **9, 1** | **3,9,1** | **500,100,30** | 262 / 424 |
| Flink | 500,000 | 3, 1 | 3 | **60** | 95 / 146 |
| | | | | 35 | 102 / 163 |
| Flink | 2,000,000 | **10, 2** | **10** | **200** | 510 / 1,020 |
| | | 14, 1 | 14 | 150 | 520 / 1,352 |

The host was busy during one or both of the last two runs of Streams. A thread of Streams does no work while it commits, so too short an interval starves it. This was a short search, and an expert may do better.
With fsync, `bench/compare` gives Streams 500,150,30, which was the first setting to hold the rate, though with waits of seconds. Flink's 100 ms with fsync was not tuned again.

## Worker threads

At 8,000,000 events/s all eight threads were full, so we guessed that twice as many would be a better default. These are runs of 9 to 14 s with `--attribution 10s --grace 2s`, in turn.

| events/s | eight threads | workers' cores | sixteen | workers' cores |
| --- | --- | --- | --- | --- |
| 200,000 | 9.8 / 15, 10.7 / 17, 9.8 / 15 | 1.4 to 1.6 | 10.4 / 16, 10.4 / 16, 10.0 / 15 | 1.7 to 1.9 |
| 2,000,000 | 17.0 / 44, 18.8 / 43, 15.8 / 32 | 4.5 to 4.6 | 18.4 / 36, 21.5 / 40, 16.4 / 31 | 5.6 to 6.0 |
| 4,000,000 | 49 / 179 | 5.6 | 46 / 143 | 6.0 |
| 8,000,000, encoded ahead | 135 / 864 | 7.6 | 64 / 117 | 8.4 |

More threads pay only once the eight are nearly full. Below that they take a quarter more CPU, and gain a few milliseconds of p99. So the default stays, and the benchmarks give both.
