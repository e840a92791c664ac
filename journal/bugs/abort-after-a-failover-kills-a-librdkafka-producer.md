# An abort after a failover killed a producer of librdkafka

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** 1 to 5 of 12 aborts got the fatal `INVALID_TXN_STATE`, in 6 of 6 runs.

**Cause.** The transaction's `AddPartitionsToTxn` had not arrived, so the abort was taken for one of the last transaction, which was committed.

**Not fixed.** A new coordinator cannot tell this abort from that of a commit whose answer was lost. To let it succeed for librdkafka [doubled a record](librdkafka-is-told-that-a-committed-transaction-is-aborted.md), and was undone. Kafka's first protocol gives the same error. The program must start a new producer.

**Why no fix can exist.** Take two runs in which a commit is decided and answered, and the coordinator then dies. In one the answer is lost, and librdkafka tells the program to abort. In the other it arrives, and the next transaction is aborted before any of it has reached a node.
The new coordinator has the same state and gets the same `EndTxn` in both. After any answer that is not fatal, the program takes its last transaction for aborted and sends it again, which in the first run doubles it.
Only a request that names its transaction can tell them apart. That is Kafka's second protocol of transactions, which librdkafka does not speak.

**A second way.** With that attempt, the case still failed in 2 of 16 runs. If a batch loses its connection during an abort, librdkafka queues it again and never sends it, so the abort waits until the batch and the transaction have both timed out. That abort got `PRODUCER_FENCED`, as in Kafka. It now succeeds, since the transaction is aborted and no other producer has the id, and librdkafka goes on under a new epoch. The wait is the library's own.

**Tests.** The case, which is expected to fail, and `a_transaction_that_has_timed_out_can_be_aborted_unless_its_producer_has_been_replaced`.
