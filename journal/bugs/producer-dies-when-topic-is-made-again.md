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

**A second fix.** Under changes of leader, the audit's runs 804 and 810 still ended their producer. A batch failed at one node, and came back to the node that had stored the one before it,
which took that for a first try. A node now forgets what a connection has stored whenever its leads change, or anything is moved. The test is
`librdkafka_gets_no_fatal_error_from_a_node_that_has_lost_and_regained_its_lead`. Both runs were then right three times in three. The cost is that after any election on that node,
a producer that was forgotten, or whose topic was made again, has one batch reported as failed after about seven seconds.

**What remains.** librdkafka still gets a fatal error if its batch first failed on another connection, while the leader's own leads did not change. That takes a producer that was forgotten, or
a topic that was made again, and stale metadata or a move (`known_issue_a_forgotten_librdkafka_dies_if_its_batch_has_failed_on_another_connection`). Nothing is lost or doubled.
The alternative is to fail one batch of every such producer.
