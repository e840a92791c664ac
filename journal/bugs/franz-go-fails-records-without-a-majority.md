# franz-go failed its records while most nodes were dead

**How it shows.** In [the audit](../audit.md), twenty franz-go 1.22.3 producers each sent 20 records a second to three nodes. Two nodes were killed and kept down for six seconds, five times over.
All ten producers at their defaults had records fail, 1,690 of 9,460, with "broker closed the connection immediately after a request was issued". They went on afterwards.
The topic held exactly the acknowledged records, so none that failed was stored. No record failed when the two nodes were paused instead, or when all three were killed and restarted at once. A build of `b90fd23` fails records too.

**Cause, by reading.** A node that knows no leader and reaches few peers closes the connection of a client that asks for metadata, so that it asks another (`CloseReason::CutOff` in `kafka/src/api/metadata.rs`).
franz-go takes the end of a connection before its first answer for a sign of missing SASL. It does not retry that, and fails the buffered records that it knows were not stored.
A proxy that accepts a connection for a dead node and then closes it has the same effect.

**Fix.** Such a node answers a connection's first request, if the client is franz-go or has an unknown name. It lists every node and no leaders, so the client forgets none. It hangs up at the next request, as before.
Behind a proxy, the client still needs `kgo.AlwaysRetryEOF()`. The other ten producers had that, and none of their records failed.

**Test.** `a_node_without_a_majority_answers_the_first_request_of_franz_go`, in `crates/tagline/tests/kafka/lost_quorum.rs`. It speaks the protocol by hand, so it shows the node's part and not the client's.
In one run each with ten real producers and three such outages, 1,277 of 6,000 records failed before the fix, and none after it.
