# A librdkafka producer died when its topic was made again, or the cluster was restored

**How it showed.** In `producer-dies-when-topic-is-made-again` it retried for 75 s, and then had a fatal error for all its topics.

**Cause.** Its numbering went on where the partition had none. After 100 excuses it got `OUT_OF_ORDER_SEQUENCE_NUMBER`, which is fatal for its oldest batch.

**Fix.** Kafka takes any sequence here, which [loses first batches](first-batch-acknowledged-and-lost.md). So the client has to take a new epoch. Java and franz-go do at
that error. librdkafka does at `UNKNOWN_PRODUCER_ID`, but only if that is the first error that the batch meets, and otherwise dies. The door (`api/setbacks.rs`) sends it in two cases.
One is that the connection's last batch was stored in a former topic of the same name, and then even a node that no longer leads says so. The other is that the shard may have forgotten the producer,
and the batch follows a stored one or the node has led for six minutes. In all other cases the batch is excused nine times and then fails alone, after which librdkafka takes a new epoch too.

**Tests.** Those in `api/setbacks.rs`, and the scenes `remade` and `restored` of `three-clients-outlive-their-numbering`.

**Cost.** After a restore, or if it comes to a remade topic over a new connection, librdkafka reports one batch as failed after about seven seconds. That batch is not stored.
The new epoch needed [a fix of its own](new-epoch-doubles-a-retry.md).

**What remains.** A forgotten librdkafka producer whose batch has first failed on another connection, although the leader has not changed for six minutes, still gets a fatal error
(`known_issue_a_forgotten_librdkafka_dies_if_its_batch_has_failed_on_another_connection`). Nothing is lost or doubled. The alternative is to fail one batch of every forgotten producer.
