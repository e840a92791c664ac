# A delayed batch of an aborted transaction was committed with the next

**Found by** a review of the known issues (KI-8).

**How it showed.** The network delayed one `Produce` of KafkaJS past its transaction's abort. The aborted record was read, and the next transaction's record was lost, although its commit returned.

**Cause.** A request names a producer and no transaction. Only `EndTxn` was judged by its connection.

**Fix.** `kafka/src/transactions/late_requests.rs` judges every transactional request. A name's home records the producer's last abort, and each later slot is told of it. The slot takes a batch only from a connection that the node accepted after it heard of that abort, or that has shown itself to be in use since.

A connection shows that by repeating a batch that was refused on it, which a client that has given it up never does. KafkaJS repeats a request that has timed out on the same connection, so its connection is closed instead.

Sarama and librdkafka are believed on the newest connection through which they have sent batches, since the retry [broke](retries-after-an-abort-break-clients.md) both. librdkafka reuses the numbers of a batch that it has given up, so a late one that gets in first makes the next transaction fail, unless that begins with the very same batch. Any further late batch behind such a one can still be committed. With the rule, six of ten runs of Sarama 1.45 failed a transaction soon after an abort, with no fault, because its retries overtake its later batches. It takes a new epoch after a failed batch if its `Version` is 2.5 or later. With an earlier one, its delayed batch can still land in the next transaction.

**Options that fail.** To close every client's connection after an abort would be simpler. But librdkafka doubles its pause between connections up to ten seconds, so a program that often aborts would crawl. KIP-890 raises the epoch at each abort, but only Java and franz-go speak it.

**Tests.** The case, the unit tests of that file, `sarama_and_kafkajs_are_not_asked_to_repeat_a_batch_after_an_abort`, and the generated clients of `crates/tagline/tests/kafka/transactions/unruly_clients.rs`.

**Cost.** After each abort, a producer waits for one retry at each node that it writes to. A proxy that connects to the node only once it has a request still defeats the rule.
