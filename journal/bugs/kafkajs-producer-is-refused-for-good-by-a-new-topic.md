# A KafkaJS producer is refused for good by a topic that was created again

**Found by** the independent test of Kafka clients on 2027-01-08, by a model that had not written the code. Its case is `kafkajs-producer-is-refused-for-good-by-a-new-topic`.

**How it showed.** After its topic was deleted and created again, an idempotent KafkaJS producer got `OUT_OF_ORDER_SEQUENCE_NUMBER` for every send. So did aiokafka.

**Cause.** A producer that a partition does not know must begin at sequence 0, and these libraries never take a new epoch.

**Not fixed.** Two cures were considered, and neither was built: to let a producer that is older than the topic begin anywhere, or to let it begin after several refusals. KafkaJS lowers its count by the size of each batch that fails. If a batch is let in while the refusal of an earlier one is on its way, it overtakes that one, and its numbers are then used again. A new batch with equal values would be acknowledged and not stored. A node cannot tell that no refusal is on its way.

**Test.** The case is expected to fail.
