# A row from the future wiped live state

**Found by** the review of SQL, on real processes.

**How it showed.** With a time to live of 1 h, one click that was dated 2 h ahead reset a sum. 61 clicks had a total of 11.

**Cause.** Each event let state go by its own time, which nothing capped.

**Fix.** An event's time counts only as far as the watermark vouches for it (`reached` in `run/expiry.rs`).

**Cost.** Under event time, the first row after a long pause finds its key alive unless other rows have moved the watermark. A key that a future row has written still lasts until that row's time plus the time to live.

**Test.** `a_row_that_is_dated_ahead_wipes_no_state` in `crates/sql/tests/sql/expiry.rs`, and the case of this name.
