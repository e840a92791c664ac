# A rollback gave a window an input that held nothing open

**Who found it.** An independent test of the fixes found it on 2027-01-09, with the case `rollback-gives-a-window-an-input-that-holds-nothing-open`.

**How it showed.** Version 2 no longer merged an input into a window. After its rollback, each minute had four rows instead of one.

**Cause.** Senders without a partition had announced the end of time, and the rollback gave them partitions again.

**Fix.** An upgrade may not take an input from anything that waits for event time. The refusal advises a filter, which keeps the watermark.

**Test.** `a_window_cannot_lose_an_input_that_a_rollback_would_give_back`.
