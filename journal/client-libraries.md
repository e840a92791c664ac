# Safety does not depend on a client's library

**Decision.** A client that is not recognised gets the strict rules, and a name can only relax a rule or choose an error. With franz-go 1.20.7, 40 of 40 acknowledged
records are stored after a purge, where 20 were. The rules that made single libraries notice a rollback are deleted, since a restore now leaves nothing to notice.

## Producers

franz-go counts from zero again after it purges a topic. The broker guarded against that only if the connection had said `kgo`, and before 1.21 franz-go says so on its first
connection alone. Everyone else was trusted: a batch with old numbers and no later timestamp was called a duplicate, which clients take for success. That was more trusting than Kafka.

| option | verdict |
| --- | --- |
| Recognise franz-go by its client id, or by another connection from its address | It is one more guess, and fails behind a proxy or with a custom id. |
| Give everyone franz-go's rules | They refuse the true retry of a first batch once a second is stored. Any client that pipelines would get errors that Kafka does not give. |
| **Demand a matching checksum from everyone, unless the library is known never to reuse numbers** | A failure to recognise costs an error at worst. |

So for such a client (`Part::may_reuse_numbers`) a batch beyond the last five is out of order, as in Kafka. One among them must match its checksum, which Kafka does not check.
The flag is in the entry, so a tail of format 18 is judged as before.

Two first attempts were wrong.

- Summaries of idle producers have no checksums, so the true retry of an only batch failed. `thousands_of_short_lived_producers...` caught it. A summary now keeps that one checksum, at five bytes.
- A client that names itself on one connection only gets two kinds of fingerprint. Its true retry then looked like other records, and would have been stored again under the next epoch.
  That could already happen to a first batch. The two kinds are now compared crosswise.

**Cost.** Sarama 1.45 gives a retry new timestamps. If that is its first batch to a partition, it now gets an error although the batch is stored. Byte for byte, that is also franz-go
sending the same value after a purge. An unnamed client's records each take one more CRC, which was not timed.
Since [the fix for KafkaJS](bugs/kafkajs-producer-never-recovers-from-a-retry.md), that error comes only after the first epoch, and [not always then](#saramas-first-batch).

**What no node can tell apart.** A batch with the same id, epoch, numbers, records and timestamps as one of the last five is a retry by the protocol's definition. If franz-go makes
one after a purge, it is dropped, as Kafka drops it. A client that does say `kgo` keeps its stricter rules, which narrow that to the [case](bugs/purged-topic-drops-records.md) of a new connection.

**What still goes by name.** Recognising a retry under a *new* epoch, which Kafka does not attempt, uses the way each library regroups its records. An unrecognised one gets the
[general rule](bugs/other-libraries-double-under-a-new-epoch.md). The choice of retriable errors and librdkafka's stand-in leaders go by name too, and affect only progress.

### Sarama's first batch

By its source, Sarama 1.45 numbers a record when it queues it, and gives the batch its epoch only when it sends it. Each failed record raises the epoch, and restarts every partition's numbers.
So two batches can both arrive as sequence 0 of epoch 2: one that was numbered in epoch 1, and one that was numbered in epoch 2. If their keys and values are equal, and the connection changes between them,
a node gets the same bytes as when the first one's answer was lost and it was retried with new timestamps. One history needs an acknowledgement, and the other a refusal.

| Option | Verdict |
| --- | --- |
| Ignore the timestamps in later epochs too | It was tried. The new record is acknowledged and lost. |
| Keep the library's name with its producer id, and ignore them only for Sarama | The same loss, since both histories are Sarama's own. |
| Ignore them unless this connection has acknowledged the first batch | The same loss, after a change of leader. Epochs rise during just such outages. |
| **Ignore them where the first try's connection proves that there is no second batch** | Chosen. It has acknowledged the start of epoch 0 and of each epoch since, so no batch numbered 0 is left over (`AcknowledgedBatches::is_only_start`). |

That covers a producer whose records fail one at a time. After a skipped epoch, or on a connection that is newer than the producer's first batch, the two histories remain, and the error is kept because it loses nothing.
The last three tests in `crates/tagline/tests/kafka/kafkajs.rs` use batches made by hand. Two of them send the same requests and demand opposite answers, so one must fail.
A separate review checked this argument, and it holds. Only the client could tell the histories apart, by numbering a batch in the epoch that it sends it in.

## Consumers

When a restore meant copying folders back, offsets and epochs repeated, and each library had to be tricked into checking its position. kcat could not be. A [restore](backups.md)
now moves offsets and epochs ahead, so these are deleted, about 900 lines in all:

- the refusal of each new connection's fetches until its client had checked, with its six states and four timeouts;
- metadata without epochs, which made Java and librdkafka forget theirs;
- epochs that rose with the clock, for librdkafka before 2.8, and the two stalls that they caused;
- telling a renamed librdkafka from franz-go by its correlation ids, and parsing librdkafka's version;
- the wait of up to a second at every restart, which kept a rollback out of the epoch that it undid;
- epochs in committed offsets, the coordinator's check of them, and the exceptions for Sarama and kafka-python. An application that committed an earlier record's epoch was sent back by them.

Batches keep their epochs, and OffsetForLeaderEpoch still tells a client that asks where a rolled-back log was cut. What is lost is that clients are no longer forced to ask, so
copying folders back is unsafe for running consumers.
