# `min.insync.replicas` was not reported

**How it showed.** `kafka-topics --describe --under-min-isr-partitions` threw, because it reads that setting of every topic.

**Fix.** `DescribeConfigs` reports a majority of the shard's replicas, as a read-only setting. A value that a client sets is still accepted and ignored.

**Test.** `a_majority_is_reported_as_the_least_number_of_replicas_in_sync` in `tagline/tests/kafka/configs.rs`. Kafka's tool itself was not run again.
