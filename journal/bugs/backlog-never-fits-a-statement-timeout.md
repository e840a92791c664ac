# A backlog never fitted a statement timeout

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `backlog-never-fits-a-statement-timeout`. After an outage,
every attempt sent the same 4 MiB, and was cancelled.

**Cause.** Nothing made a transaction smaller.

**Fix.** A failed transaction halves the limit on rows, even within one batch of the log, and each full one that commits raises it by an eighth.

**Test.** `test_a_batch_that_outlasts_the_statement_timeout_is_written_in_parts`.
