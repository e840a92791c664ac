# Wide events are stored as they came, and read by an outline

**Decision.** An event that fits no template stays in its producer's lz4 batch, and the broker soon stops trying templates for that producer. A task checks the whole event with vector instructions,
and decodes only the fields that it reads. At 400,000 events/s of [the fleet's load](the-fleets-load.md) the cluster took 8.9 cores, where it had taken 12.0.
[Later work](where-the-fleets-time-goes.md) traced the mixed fleet, kept the growing window and added [zstd](recompressing.md).
**The bytes did not change.** A replica writes what the producers send, within 40 bytes an event, and that is what limits one machine.

## The problem

Nothing had been tuned for events of about 950 bytes. A wide bid stores 493 bytes, against 40 in the standard load. A profile showed three costs that served nothing:

- The broker tried to make [columns](columns.md) of every batch. It inferred a template for nearly every record, up to 16, and threw them away.
- The quick JSON reader gave up at the first nested value, and `serde_json` then read every name and value as raw text.
- Each new segment was read into the page cache, as zeros, and then evicted by the direct write that filled it.

## Making the load run

The first runs of the mixed fleet, on a starved host, reached 125,000 to 201,000 events/s. Eight Java processes were each compiling the client, on a quarter of the machine. One process now has all of Java's producers.

The other mistake was to keep 500 producers at a tenth of the rate. Each then sends one or two events a request, and the clients take the machine: 20 cores for 150,000 events/s.
The target's producers send 4,000 events/s each, so a run on one machine should have one producer for each 4,000.

## The roofline

These are estimates for 2,000,000 events/s from 500 producers, made from the least that each step took in the measurements below.

| work | µs an event | cores |
| --- | --- | --- |
| Decompressing twice, and checking the blocks once | 0.8 | 1.6 |
| Checking the JSON and picking five fields | 0.6 | 1.2 |
| Compressing the merged impressions, which come one to a batch | 0.5 | 1.0 |
| Checksums of the batch, the frames, the entry and the pages | 0.6 | 1.2 |
| The kernel's copies: to the leader, two followers and a task | 0.6 | 1.2 |
| The job itself | 0.2 | 0.4 |
| Up to 300,000 produce requests a second, at 8 µs | | 2.4 |
| The log's rounds | | 1.3 |
| **All** | | **10** |

Each replica writes 1.1 to 1.2 GB/s, and the four transfers of each event come to 35 Gbit/s. So the target needs several disks and machines, whatever the CPU does.
The best that we measured is 11.6 µs an event in all, which would be 23 cores.

## What each change gains

The runs were `bench/billing --load fleet --client franz-go --producers 100 --partitions 12 --tasks 24 --seconds 14 --warmup 5 --attribution 10s --grace 5s`, old and new in turn, on 32 cores with AVX2.
Every answer was right. Latencies are p50 / p99 in ms. The code was written against seeds 1 and 7, and seed 3 was new. The host withheld under 7 CPU-seconds in each run.

| events/s, seed | before | cores: nodes, workers | after | cores |
| --- | --- | --- | --- | --- |
| 400,000, 1 | 27 / 61 | 8.2, 3.8 | 21 / 46 | 6.6, 2.4 |
| 400,000, 7 | 26 / 56 | 8.2, 3.7 | 20 / 40 | 6.5, 2.3 |
| 800,000, 3: not held | 736,000 taken | 8.0, 5.9 | 717,000 taken | 5.6, 3.1 |

In the last row 45% of the machine was idle while its disk wrote 1.1 GB/s, so the disk is the likely limit. The newer build also had [the growing window](#what-did-not-help), which made no difference to its CPU.

The changes lie in separate functions, so the profiles of the first two rows show each by itself. These are µs an event.

| change | before | after |
| --- | --- | --- |
| Columns are tried ever less often after misfits in a row, down to one batch in 128 | 3.0 | too little to be listed |
| JSON is read by an outline | 4.3 to 4.6 | 1.0 to 1.1 |
| A new segment is not cached if under a fifth of the latest ones were written through the cache | 0.85 | 0.02 |
| lz4 is read by the reference decoder, and its blocks are checked without branches | 1.1 | 0.95 |

After them, the broker takes 7.6 µs an event, tasks 5.6, the log's thread 5.1 and the disk's threads 2.2. The work in the roofline's first six rows is about a quarter of that.
The rest is spread over requests, rounds, wake-ups, copies and allocation.

The standard load was compared only on a busy machine, at 500,000 events/s, three times in turn, with other changes between the two builds. In its profiles, lz4 went from 90–115 ns an event to 70–77,
making and reading columns from 86–92 to 90–104, and decoding fields from 67–75 to 62–78. Its cores and latencies varied more between runs than between builds.

With the mixed libraries, one run each: 100 producers held 400,000 events/s at 594 / 2,376 on 8.6 cores, and 500 held 150,000 at 150 / 2,540 on 6.8. The load took 15 and 20 cores.
**That is far from the target's p99, and was not traced.** In the first, the write-ahead log's thread was twice as busy as with franz-go. librdkafka's small requests probably make entries below the 40 KiB that a value log takes.

## Reading the JSON

These are ns for a bid of 990 bytes, on a busy machine with AVX-512, as the range of several runs. All but the first were scratch programs.

| reader | ns | |
| --- | --- | --- |
| `serde_json`, each name and value as raw text | 1,900 to 3,100 | What billing did. |
| `serde_json`, ignoring everything | 700 to 1,000 | It gives no field. |
| `sonic-rs`, its iterator of fields | 1,400 | It picks its instructions when it is compiled, so a portable build gets only SSE2. |
| `simd-json`, to a tape | 1,000 | It needs a copy that it may change. |
| The grammar as arithmetic on masks of 64 bits | 460 to 690; 850 to 880 with AVX2 | It took 280 instructions for each 64 bytes, and a loop for brackets. |
| **The same on masks that fill a vector register** | 410 to 530; 520 to 640 with AVX2; 930 to 1,030 with SSE2 | |

No library gave the fields in less than twice that time, so the outline is ours. It is written on `fearless_simd`, which picks the instructions at run time and needs no `unsafe`.
Quotes' parity gives the strings, as in simdjson. Adding a mark to a run of spaces carries it to the next token, so each rule of the grammar is one long addition. The depth is a binary counter, with one parity for each bit.
Only escapes, `true`, `false`, `null` and exponents are looked at one by one.

The outline may refuse a sound text, and `serde_json` then decides, so no reject and no message changes. It refuses an escape in an outermost name, and over 15 levels of nesting.
Its tests compare it with `serde_json` at each width of register, on edited random objects and on all short sequences of tokens, laid across the end of a chunk.

`Source::json` does not use it. A struct that reads most of its fields would pay for both passes.

## What did not help

- **Our own lz4 decoder,** which checked a block's end as it went, took 500 to 670 ns a bid. `lz4_flex` took 520 to 710, and the reference decoder 280 to 360. We expected that half to show in the cluster, and a seventh did.
  The reference decoder takes a match at distance zero, which `lz4_flex` refuses, so validation still walks each block.
- **A task's read window that grows with its rate.** We took the reading threads' CPU for tasks that had outrun their 512 KiB and were served from the disk. It was the caching of new segments.
  With and without the growth, the runs took the same CPU and read nothing from the disk, at up to 34 MB/s for each task. It was not kept.
  The arithmetic still says that a task of over 50 MB/s gets more than its window in one linger of 10 ms. That would be the target on 12 partitions, and has not been tried.

## Not tried

- **zstd** stores a bid in 303 bytes where lz4 takes 511, in batches of 14. It took 3.2 µs to compress and 1.2 to read, so a producer should choose it, and not the broker.
- **Templates with optional fields** might halve the bytes, and spare tasks both lz4 and JSON. They need a new form of batch. Since the disk is the limit, they are the next thing to try.
- **Keeping a small batch's records from its validation to its merge** would save 0.25 µs for each impression, and need a new account of memory.
