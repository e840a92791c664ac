# Delayed offsets of an aborted transaction were committed with the next

**Found by** a review of the known issues (KI-8).

**How it showed.** One `TxnOffsetCommit` of librdkafka was delayed. A commit of 10 orders then moved the group's offset past 100.

**Cause.** The request went to whichever transaction was open when it arrived. Offsets have no sequence numbers, so a late copy from a committed transaction could also move a group back.

**Fix.** A group's coordinator takes a producer's offsets on the connection that it last used, or on one that was accepted since. After an abort, the rule of [delayed-produce-makes-an-aborted-record-visible.md](delayed-produce-makes-an-aborted-record-visible.md) applies too. Any other request is refused with a retriable error, and taken if it comes again. `InitProducerId`, `AddPartitionsToTxn` and `AddOffsetsToTxn` follow the same rule of connections.

**Tests.** The case, and the generated clients of `crates/tagline/tests/kafka/transactions/unruly_clients.rs`.

**Cost.** A producer waits for one retry after each change of a coordinator's leader.
