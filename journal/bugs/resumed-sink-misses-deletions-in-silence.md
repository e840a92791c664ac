# A resumed sink missed deletions in silence

It was found by an independent test of clients and connectors on 2027-01-09, by a model that had not written the code. Its case is `resumed-sink-misses-deletions-in-silence`.
After an operator had run the printed statement, a quiet partition could lose tombstones to compaction, and the sink went on.

**Cause.** A cursor without a stamp counted as just accepted. It stays without one until the partition's next record is copied.

**Fix.** The first claim after the statement uses the acceptance up. It saves how far compaction has come in the same statement, and takes a row only if that still has the fence
that the task saw. So neither a crash nor a statement that runs during the claim loses an acceptance.

**Test.** `test_an_operator_accepts_only_the_deletions_that_were_missed_so_far`.
