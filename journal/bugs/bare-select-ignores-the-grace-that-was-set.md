# A bare SELECT ignored the grace that was set

**Found by** the independent test of SQL on 2027-01-08. The case is `bare-select-ignores-the-grace-that-was-set`.

**How it showed.** With a grace of 24 hours and a payment logged three hours after its order, a job gave the pair, and the same join as a `SELECT` gave nothing.

**Cause.** The `SELECT` built its parameters from the plan alone, so its grace was always one hour.

**Fix.** It gets the session's grace. In the mode `batch` nothing expires, at the cost of keeping a join's rows in the client's memory.

**Test.** `a_bare_select_keeps_rows_for_the_grace_that_is_set_and_in_a_batch_for_ever`.
