# Reading and checking Kafka batches ourselves

## The problem

Streams store batches as producers sent them, so every event is decompressed and walked twice: once at the door, and once by a task.
The target is 2 million events a second, spread over hundreds of partitions, so batches are small. And a batch that we accept but
some client cannot read would stop that client at that offset for as long as the batch is retained.

## The options

The protocol library decodes a whole batch into a vector of records. Our own `tagline-batch` walks the records in place, in one
buffer that is reused and never zeroed again, and parses the lz4 frame itself around the library's block decoder.

Nanoseconds a record, for 90-byte JSON bids in lz4 batches; the best of 30 rounds on a busy machine:

| records in a batch | library: decode | ours: read | ours: validate | ours: build |
| --- | --- | --- | --- | --- |
| 10 | 176 | 26 | 47 | 90 |
| 100 | 107 | 25 | 42 | 76 |

At 2 million a second, validation is a tenth of a core, so there is no setting to skip it. The library stays in the tests and in the
load's judge, as a second opinion that we did not write.

## Accepting only what everyone can read

"Our decoder can read it" is too weak a test. The lz4 format says that a block ends in five literals. Our block decoder does not mind
if it does not, but the reference decoder, which librdkafka and Java use, does. So validation walks each block's tokens again. In a
profile of the door under the billing load that walk took 8% of the time, beside 11% for decompressing. It stays, because the
alternative is one producer with a sloppy compressor stopping every consumer. For the same reason, linked lz4 blocks, a second gzip
member or zstd frame, and header names that are not UTF-8 are refused.

The risk of being strict is refusing a real client. Batches in all five forms from two versions of librdkafka, Java, franz-go,
Sarama and kafka-go were all accepted.
