# A KafkaJS producer never recovered from the retry of its first batch

**Found by** the independent test of Kafka clients on 2027-01-08, by a model that had not written the code. Its case is `kafkajs-producer-never-recovers-from-a-retry`.

**How it showed.** The answer to an idempotent producer's first batch was lost. The retry and all later sends got `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** At sequence 0 the timestamps of an unnamed client's batch are compared too, since franz-go and Sarama can give that number to new records. KafkaJS stamps each try afresh, and never takes a new epoch.

**Fix.** KafkaJS's first batch is known by all of its keys and values, as its later ones were. It gives no name, so it is recognised by the request's version and the batch's epochs. At first it also needed its default client id or its default timeout, to tell it from Sarama. That was needless. Sarama never gives sequence 0 of epoch 0 to other records, and its retry of that batch under a new epoch is caught by the first record's checksum.

**Test.** `only_the_first_batch_of_kafkajs_is_known_by_its_keys_and_values_whatever_its_times` in `crates/kafka/src/api/produce/validator.rs`, `the_retry_of_a_first_batch_is_recognised_whatever_its_client_id_and_timeout`, and the case.
