# A KafkaJS producer never recovered from the retry of its first batch

**Found by** the independent test of Kafka clients on 2027-01-08, by a model that had not written the code. Its case is `kafkajs-producer-never-recovers-from-a-retry`.

**How it showed.** The answer to an idempotent producer's first batch was lost. The retry and all later sends got `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** At sequence 0 the timestamps of an unnamed client's batch are compared too, since franz-go and Sarama can give that number to new records. KafkaJS stamps each try afresh, and never takes a new epoch.

**Fix.** KafkaJS's first batch is known by all of its keys and values, as its later ones were. It gives no name, so it is recognised by the request's version with either its default client id or its default timeout, and by the batch's epochs. One that has changed both defaults is refused as before. Doing this for every unnamed client would have weakened the guard against one that sends the same batch again under a new epoch.

**Test.** `only_the_first_batch_of_kafkajs_is_known_by_its_keys_and_values_whatever_its_times` in `crates/kafka/src/api/produce/validator.rs`, and the case.
