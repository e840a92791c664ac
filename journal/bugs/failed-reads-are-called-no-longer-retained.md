# Failed reads were reported as "no longer retained"

**Found by** [a review](../reviews/changed-tests.md), by reading.

**How it showed.** `log explain` and `job state --at` advised a longer `history` after any three failed reads, although the position was still retained, or the user had no right to read it.

**Cause.** `inspect::replay` took every error for a trim, and three of them for the loss of what was wanted.

**Fix.** It gives the read's own error. Only a read that ends can show that a position is gone.

**Test.** `a_replay_that_trims_keep_overtaking_does_not_call_its_position_lost` in `crates/dataflow/src/inspect/tests.rs`.
