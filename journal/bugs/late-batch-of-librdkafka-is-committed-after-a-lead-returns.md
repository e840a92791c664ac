# An aborted record was committed once a lead had gone away and come back

**Found by** a test of the clients, with [`late-batch-of-librdkafka-is-committed-after-a-lead-returns`](../../tests/cases/late-batch-of-librdkafka-is-committed-after-a-lead-returns). Release 0.6.0 has it too.

**How it showed.** Two requests were delayed, their node was paused, and the program aborted and went on through another node. The first node led again, took the delayed requests, and the topic had an aborted record.

**Cause.** librdkafka's batches are believed on its newest connection. The node kept that note across terms, although a producer may have left for another node in between.

**Fix.** The note is for one term of one shard. A connection from before that lead is believed only once the log has taken a batch from it.

A test of that fix got the delayed requests in by [moving their partition](../../tests/cases/late-batch-is-committed-after-its-partition-moves) to another shard of the same node. So a partition that has moved has a note of its own for each move, and no connection is believed there before it is used.

**Test.** The cases, and `batches_are_not_believed_on_a_connection_from_before_the_lead_until_it_is_used`.

**Cost.** A producer that has aborted in its epoch may be asked for one retry after a change of leader. Sarama can fail that transaction, and KafkaJS can [repeat its other requests](kafkajs-stores-a-record-twice-after-an-abort.md), as it can at any change of leader.
