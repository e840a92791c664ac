# One bad record fenced a transactional producer of librdkafka

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** After a record without a key for a compacted topic, and the abort, the next transaction waited 7 s and got the fatal `_FENCED`. So did the first in a topic that was created again.

**Cause.** Either leaves a gap in the sequence numbers. librdkafka's tenth try got `INVALID_PRODUCER_EPOCH`, which is harmless only outside transactions.

**Fix.** By the rule of [librdkafka-loses-a-transaction-after-an-outage.md](librdkafka-loses-a-transaction-after-an-outage.md), such a batch is taken at its second try. A gap that stays is answered with `UNKNOWN_PRODUCER_ID`, after which librdkafka aborts and takes a new epoch.

**Tests.** The case, and `crates/log/src/shard/transactions/tests/numbering.rs`.
