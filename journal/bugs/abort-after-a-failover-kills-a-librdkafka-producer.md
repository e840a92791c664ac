# An abort after a failover killed a producer of librdkafka

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** 1 to 5 of 12 aborts got the fatal `INVALID_TXN_STATE`, in 6 of 6 runs.

**Cause.** The transaction's `AddPartitionsToTxn` had not arrived, so the abort was taken for one of the last transaction, which was committed.

**Fix.** librdkafka's abort succeeds if nothing is open. That library never aborts a transaction whose commit has an unknown outcome. Others may, and must not be told that a committed transaction was aborted, so they still get the error.

**Tests.** The case, and `an_abort_of_librdkafka_succeeds_if_its_transaction_never_opened`.
