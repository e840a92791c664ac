# A narrow filter left partitions silent for ever

**Found by** the review of the guides, on real processes.

**How it showed.** With 2 partitions of raw clicks and 4 of clicks, billing charged every click and never wrote `spend`.

**Cause.** A job without a shuffle writes only as many partitions as it reads, and told its readers nothing about the rest.

**Fix.** From format 23 on, it announces its latest row twice a second for the partitions that it never writes. The others keep their own watermarks, so no row becomes late.

**Turned down.** Announcing for all partitions would make a slow producer's rows late. A refusal would hit every filter whose readers have no windows.

**Left.** A second such job behind the first does not know which of its own partitions stay empty.

**Test.** `a_narrow_filter_of_producers_rows_holds_no_window_back_and_makes_no_row_late` in `crates/sql/tests/sql/chains.rs`, and the case of this name.
