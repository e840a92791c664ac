# A KafkaJS producer is refused for good by a topic that was created again

**Found by** the independent test of Kafka clients on 2027-01-08, by a model that had not written the code. Its case is `kafkajs-producer-is-refused-for-good-by-a-new-topic`.

**How it showed.** After its topic was deleted and created again, an idempotent KafkaJS producer got `OUT_OF_ORDER_SEQUENCE_NUMBER` for every send. So did aiokafka.

**Cause.** A producer that a partition does not know must begin at sequence 0, and these libraries never take a new epoch.

**The danger in a cure.** KafkaJS has one request open at each node, and lowers its count by the size of each batch that fails. Suppose that batch A hangs at a former leader while B is let in at the new one.
A fails, and comes again under B's numbers. If their values are equal, it would be acknowledged and not stored. No node can know that there is no such A.

**Fix.** From format 21, the door may mark a batch as able to begin midway, and a shard that has never had that producer in that partition then stores it.

- Nothing is lost, because the shard acknowledges no retry of such a producer for 15 minutes. That is the time after which the producer table takes any client's retries to be over.
- Nothing is doubled, because the partition has no batch of that producer. One that may have been forgotten is refused as before.
- No order is lost that the client would have kept. aiokafka has one batch of a partition in flight. KafkaJS has a second only for concurrent calls of `send`, which change places at any retriable error.

A producer that met the danger would be stuck, where waiting would have saved it. So the door marks a batch only if the partition has had no other leader and something older than its topic was deleted, or after a minute of refusals.
A client that is not known for KafkaJS must first be refused once. Sarama then takes a new epoch, and is never marked.

**What remains.** KafkaJS sticks if it retries a stored batch within those 15 minutes. Both libraries stick if a restore takes only their later records in a partition, or if the shard has forgotten them.
Each has an expected failure in `crates/log/src/shard/producers/tests/fixed_epochs.rs`. A cure for each was tried in the producer table. All three freed the producer, and none was safe.

| Tried | What went wrong |
| --- | --- |
| Let a forgotten producer begin midway. | Its retry, which has a new time, was stored again. |
| Accept a batch beyond the next sequence number. | It overtook a late batch, which was then acknowledged and not stored. |
| Acknowledge a retry within the 15 minutes. | A new batch with the same numbers and values is then acknowledged and not stored, and the test that guards against this failed. |

**Tests.** `crates/tagline/tests/kafka/kafkajs.rs`, `a_producer_that_began_midway_has_no_retry_acknowledged_until_its_earlier_batches_are_long_over`, and the case.
