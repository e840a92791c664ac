# One record that was too large made KafkaJS lose the next transaction

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** With no fault, the commits of the orders 1, 3, 4, 5 and 6 returned, and the topic lacked order 3.

**Cause.** KafkaJS lowers its sequence numbers for every partition of a request that has failed in any way. The next transaction's batch then passed for a retry of the aborted one.

**Fix.** That of [librdkafka-loses-a-transaction-after-an-outage.md](librdkafka-loses-a-transaction-after-an-outage.md).

**Tests.** The case, and `crates/log/src/shard/transactions/tests/numbering.rs`.
