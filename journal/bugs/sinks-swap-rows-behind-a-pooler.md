# Two sinks swapped rows behind a pooler

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `sinks-swap-rows-behind-a-pooler`. With PgBouncer pooling by
transaction, half of the charges went into the table of refunds.

**Cause.** The Postgres client names its statements `s0`, `s1` and so on in each process, so one worker ran the `COPY` that another had left in the session.

**Fix.** The sink's own statements have no names. Those that write rows are prepared and closed inside one transaction. Refusing poolers would have stopped
sinks that work today.

**Test.** `test_no_statement_outlives_its_transaction_since_a_pooler_may_change_the_session`.
