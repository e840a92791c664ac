# A witness kept a clean stop's record through a life that was vouched for, and one rollback then lost records

*Vouching has been replaced by [`tagline recover`](../recovery.md), whose page names the present tests. The witness still watches the third replica. What remained is now a loss that every plan warns of.*

**How it showed.** In `stale-witness-after-vouch`, the witness of a [clean stop](../clean-stops.md) is paused, and an operator vouches for the stopped node, which
commits with the third replica. The node is then restored from a copy made at the stop. The witness let it in, and the two overwrote those records.

**Cause.** The record was safe only because every life needed the witness's answer, and vouching goes round that.

**Fix.** Such a life can commit only with the third replica, so the witness asks the third ten times a second which life it last heard. It gives the record up if
that is a new one, if a third that was running falls silent for two seconds without closing its connection, or if the witness was itself frozen for as long.
`tagline node vouch` also tells the peers that the node waits for to give their records up, before it vouches. That covers a witness that is cut off from the other replicas but not from the operator.

**Tests.** The four tests of a witness that was frozen, cut off, or told by the third or by the operator, in `crates/sim/tests/simulator/clean_stops.rs`.

**Cost.** If the third replica freezes or loses power *while* the node is stopped, the node now needs an operator's word to return. One that was dead before the
stop, or whose process is killed during it, is no obstacle. There are three new messages, and a vouch waits up to a second for silent peers.

**What remains.** The witness may be running, but out of reach of both replicas and of the operator. Take a witness W, a node S that has stopped cleanly, and a third replica T that is dead.

1. S is started again after an hour, and reaches only W.
2. During that hour W hears nobody. S and T are started, are vouched for, and commit a record. S is restored from a copy made at its stop, is started, and reaches only W.

W and S have the same memory, disks and messages in both. In the first, S must return on W's word, which is the purpose of a clean stop. So it does in the second too, and the two go on
without the record (`known_issue_a_rolled_back_node_believes_a_witness_that_a_recovery_has_given_up`). A record that expired would only help if every vouch waited until it had, and would
limit a clean stop to the same time. Any rule must answer both runs alike, so no fix (N14) keeps the first. In the second, W's disk has been given up and S's is rolled back, which is more than the minority that the guarantees assume. The second run needs an operator who vouches against a peer that is running, and then a rollback before the shard has healed.

**The argument was checked** by a separate review, and holds. Only T or the operator could tell the two runs apart, and the first run reaches neither. To wait for one of them is to give up the clean stop.
