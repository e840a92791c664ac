# A witness kept a clean stop's record through a life that was vouched for, and one rollback then lost records

**How it showed.** In `stale-witness-after-vouch`, the witness of a [clean stop](../clean-stops.md) is paused, and an operator vouches for the stopped node, which
commits with the third replica. The node is then restored from a copy made at the stop. The witness let it in, and the two overwrote those records.

**Cause.** The record was safe only because every life needed the witness's answer, and vouching goes round that.

**Fix.** Such a life can commit only with the third replica, so the witness asks the third ten times a second which life it last heard. It gives the record up if
that is a new one, if a third that was running falls silent for two seconds without closing its connection, or if the witness was itself frozen for as long.

**Tests.** The three tests of a witness that was frozen, cut off or told by the third, in `crates/sim/tests/simulator/clean_stops.rs`.

**Cost.** If the third replica freezes or loses power *while* the node is stopped, the node now needs an operator's word to return. One that was dead before the
stop, or whose process is killed during it, is no obstacle. There are two new messages.

**What remains.** The third may be dead at the stop, and come back while the witness is running but cut off from both. If an operator then vouches although the
witness runs, and the node is later rolled back and meets only the witness, the record is stale. To those two, that is exactly a restart beside a dead peer, so
no rule can refuse the one and allow the other. See `known_issue_a_witness_that_is_cut_off_while_the_third_comes_back_keeps_a_stale_record`.
