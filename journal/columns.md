# Jobs' bulk input is stored as templates and columns

**Decision.** The broker turns the batches of a job's input that is not urgent into a template and columns, if every value is a JSON object. A bid takes 15 to 25 bytes where lz4 takes 40 to 52.
Offered 8,000,000 events/s, one machine took all of them with columns, and 6,780,000 without. **The broker did not get cheaper.** It takes about a tenth more CPU.

## The problem

Between machines we sent 65 bytes an event to each follower, and the links began to queue at about 10,000,000 events/s. On one machine the disk took 75 bytes an event for each replica.
Nearly all of a record's text is the same as its neighbour's, and lz4 still spends three bytes on each repeat and a whole byte on each hexadecimal digit.

## The options

Only the first and the last were built.

| option | verdict |
| --- | --- |
| Merge small batches, and compress them with lz4 | This is what we had, and it remains for what does not fit. |
| Compress with zstd | An earlier measurement gave 21 bytes a bid, at over 200 ns. Tasks would still parse JSON. |
| Keep templates in the catalog, and name them by number | It would save about 60 bytes a batch. But no slice could be read by itself, so backups, moves and every reader would depend on a table that only grows. |
| One template for a batch, and other records stored whole | With optional fields, most records would be stored whole. |
| **Up to 16 templates in each batch, behind Kafka's own header** | A reader that asks an `Unpacker` for records does not change. Only the two paths of a fetch had to. |

A template is the text of a value with a hole for each scalar and each array, at any depth. Numbers are stored as distances from the least, in as many bits as those need. Hexadecimal ids of any fixed pattern take half a byte a digit.
Other texts lose their common prefix, and long ones go through lz4. A key or a timestamp that equals a field is stored once. Header, template and the columns' own headers take about 140 bytes, which is 10 of the 25 in a batch of 14.

A batch stays as it is if any value is no JSON object, if it has fewer than eight records for each further template, or if columns would be no smaller than what came.
Topics that no job or sink reads are never converted, because a fetch must rebuild and compress every record.

## Bytes and time for a record

The command is `cargo run --release -p tagline-batch --example column_cost`. Times are the least of 100 rounds on a busy machine, with warm caches. Reading lz4 leaves out parsing the JSON, which columns do not need.

| events | batch | bytes: lz4, columns | writing, ns: lz4, columns | reading, ns: lz4's records, columns' fields, columns' records | fetch, ns |
| --- | --- | --- | --- | --- | --- |
| the standard bid | 3 | 86, 62 | 169, 199 | 43, 65, 143 | 261 |
| | 14 | 52, 25 | 115, 101 | 30, 25, 91 | 162 |
| | 70 | 43, 17 | 96, 74 | 25, 14, 81 | 133 |
| | 700 | 40, 15 | 94, 68 | 25, 12, 80 | 128 |
| keyed by a UUID | 14 | 78, 34 | 153, 129 | 36, 35, 107 | 213 |
| | 700 | 67, 23 | 131, 90 | 33, 21, 92 | 177 |
| keyed by 22 letters and digits | 14 | 63, 39 | 138, 128 | 36, 22, 96 | 186 |
| | 700 | 53, 29 | 119, 74 | 30, 13, 84 | 158 |
| two UUIDs, nested objects, a browser, a URL, a fraction and an array | 14 | 189, 115 | 366, 448 | 59, 97, 223 | 560 |
| | 700 | 158, 73 | 359, 310 | 58, 66, 193 | 514 |
| the same with three optional fields | 70 | 169, 131 | 394, 1,063 | 57, 114, 256 | 623 |
| | 700 | 165, 82 | 400, 847 | 58, 72, 215 | 571 |

Optional fields are the worst case, since a record tries each template in turn. In batches of 14 they took 237 bytes against lz4's 197, which is why a further template needs eight records.

## The race

`5cd9540a` has both forms, chosen by a variable. Each run was `bench/billing --seconds 13 --warmup 4 --attribution 10s --grace 2s` on 32 cores, with nodes that wrote through io_uring, and every answer was right.
There was one run of each, but for three with columns from 100 producers. Latencies are p50 / p99 in ms.

| load | form | latency | bytes an event on each replica's disk | cores: brokers, workers |
| --- | --- | --- | --- | --- |
| 2,000,000/s from 6 producers | lz4 | 17.4 / 34 | 75 | 1.46, 4.85 |
| | columns | 15.7 / 31 | 51 | 1.58, 4.88 |
| 2,000,000/s from 100 producers | lz4 | 53 / 157 | 76 | 3.05, 3.93 |
| | columns | 39 / 115, 49 / 139, 39 / 106 | 49 to 50 | 3.31 to 3.41, 3.91 to 4.00 |
| 8,000,000/s, encoded beforehand | lz4 | 815 / 7,340, and only 6,780,000/s taken | 59 | 1.92, 6.33 |
| | columns | 399 / 1,212 | 35 | 3.60, 8.11 |

## What we got wrong

- We expected the broker to save CPU, since writing columns is quicker than lz4. But only small batches were compressed again. Large ones, which are most bids, were stored as they came, and now cost 70 ns or more a record.
- We expected the workers to save CPU at 2,000,000 events/s. They did not, so their cost there probably follows their turns and not their events.
- The disk's bytes fell by a third and not by two thirds. By the first table, input is now under 20 of those 50 bytes.
- The loop that expands hexadecimal digits was meant for vector instructions, and got none, because a closure captured a byte by reference. A UUID's record took 120 ns to read instead of 21.
- The first version rebuilt a tail's batches on the broker's main thread, under the lock that all fetches take. A consumer of bids would have held up those of charges.

## Deleted

Nothing. Merging with the producers' codec stays for urgent streams, other topics and values that are no JSON objects.
