# A sink skipped records if its `BEGIN` failed

**Found by** a review of the sink on 2027-01-09. The independent test of clients and connectors showed it on the same day, with `pg_cancel_backend` and with a `statement_timeout`.

**How it showed.** A whole batch never reached the table, and the sink went on with no lag.

**Cause.** The sink sent `BEGIN` and the move of its offsets without waiting in between. If the first failed before a transaction had begun, the second committed by itself.

**Fix.** The offsets are sent only after `BEGIN` has succeeded.

**Test.** `test_no_offset_moves_if_the_transaction_fails_to_begin`, in which a relay spoils one `BEGIN`.

**Cost.** Each transaction takes one more round trip to Postgres.
