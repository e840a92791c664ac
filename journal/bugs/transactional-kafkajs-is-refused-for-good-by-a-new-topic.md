# A transactional KafkaJS producer never went on in a topic that was created again

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** All of 75 transactions in 75 s got `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** KafkaJS takes no new epoch, and a transactional producer had to begin a partition at sequence 0.

**Fix.** By the rule of [librdkafka-loses-a-transaction-after-an-outage.md](librdkafka-loses-a-transaction-after-an-outage.md), its batch is taken at the second try.

**Tests.** The case, and `a_producer_that_the_shard_does_not_know_goes_on_with_its_count`.
