# librdkafka was told that a committed transaction was aborted

**Found by** a test of the fixes to transactions. No release had it.

**How it showed.** A commit's answer was lost, and the node's name did not resolve at the retry. librdkafka told the program to abort, the abort succeeded, and the order was sent again and stored twice.

**Cause.** The [fix for an abort after a failover](abort-after-a-failover-kills-a-librdkafka-producer.md) assumed that librdkafka never aborts a commit of unknown outcome. It does, after any local error that it does not list.

**Fix.** That fix was undone. Such an abort gets `INVALID_TXN_STATE` again.

**Tests.** The case, and `librdkafka_is_not_told_that_a_committed_transaction_is_aborted`.
