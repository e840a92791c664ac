# franz-go fails its records while most nodes are dead (open)

**How it shows.** In [the audit](../audit.md), twenty franz-go 1.22.3 producers each sent 20 records a second to three nodes. Two nodes were killed and kept down for six seconds, five times over.
All ten producers at their defaults had records fail, 1,690 of 9,460, with "broker closed the connection immediately after a request was issued". They went on afterwards.
The topic held exactly the acknowledged records, so none that failed was stored. No record failed when the two nodes were paused instead, or when all three were killed and restarted at once. A build of `b90fd23` fails records too.

**Cause, by reading.** A node that knows no leader and reaches few peers closes the connection of a client that asks for metadata, so that it asks another (`CloseReason::CutOff` in `kafka/src/api/metadata.rs`).
franz-go takes the end of a connection before its first answer for a sign of missing SASL. It does not retry that, and fails the buffered records that it knows were not stored.
A proxy that accepts a connection for a dead node and then closes it has the same effect.

**The way round.** Give the client `kgo.AlwaysRetryEOF()`. The other ten producers had it, and none of their records failed.

**No fix was tried.** The node could answer such a request with no leaders if it is the connection's first. That must not make a client forget the other nodes.

**Test.** `known_issue_a_node_without_a_majority_answers_the_first_request_of_franz_go`, in `crates/tagline/tests/kafka/lost_quorum.rs`, is expected to fail. It speaks the protocol by hand, so it shows the node's part and not the client's.
It pauses two nodes, since the test cluster would restart killed ones, and waits until the third hangs up on an old connection. A new connection is then closed at its first request for metadata.
