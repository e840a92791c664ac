# KafkaJS could not commit after a change of its coordinator

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** Three seconds after a clean stop of the coordinator's node, a send succeeded and the commit failed with `KafkaJSConnectionClosedError`.

**Cause.** A new coordinator closed the connection of the first `EndTxn` for a transaction that it had not opened. KafkaJS never repeats that request.

**Fix.** A connection that was accepted during the present lead is believed. So is an older one of KafkaJS: a client that never repeats an `EndTxn` takes a new epoch after one that it has given up, so that one cannot end a later transaction. A node that has seen many producers forgets only the idler half.

**Tests.** The case, and `a_client_that_never_repeats_its_commit_can_make_it_on_an_old_connection_after_a_failover`.

**Cost.** KafkaJS is recognised by giving no name and using version 1. Sarama at Kafka versions 2.0 to 2.6 and Java 2.0 to 2.3 look the same if their client id was changed. For those, an `EndTxn` that is delayed until the lead has left its node and come back can still end the next transaction.

**Why the rest has no fix.** These requests name a producer and an epoch, and no transaction. Take a request that a proxy has held, and now delivers on a connection that it has just made. In another run the same bytes come from a live client on a new connection, for its present transaction.
A node can tell those apart only by refusing the request and seeing whether it comes again. KafkaJS never repeats an `EndTxn`, and old Sarama failed with no fault when its batches were [refused so](delayed-produce-makes-an-aborted-record-visible.md).
Likewise, librdkafka's new batch that equals a delayed one in every byte is also that batch's retry. Kafka closes this by a new epoch for each transaction, which needs a protocol that none of these clients speaks.
