# KafkaJS could not commit after a change of its coordinator

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** Three seconds after a clean stop of the coordinator's node, a send succeeded and the commit failed with `KafkaJSConnectionClosedError`.

**Cause.** A new coordinator closed the connection of the first `EndTxn` for a transaction that it had not opened. KafkaJS never repeats that request.

**Fix.** A connection that was accepted during the present lead is believed. So is an older one of KafkaJS: a client that never repeats an `EndTxn` takes a new epoch after one that it has given up, so that one cannot end a later transaction. A node that has seen many producers forgets only the idler half.

**Tests.** The case, and `a_client_that_never_repeats_its_commit_can_make_it_on_an_old_connection_after_a_failover`.

**Cost.** KafkaJS is recognised by giving no name and using version 1. Sarama at Kafka versions 2.0 to 2.6 and Java 2.0 to 2.3 look the same if their client id was changed. For those, an `EndTxn` that is delayed until the lead has left its node and come back can still end the next transaction.
