# Securing a cluster locked its programs out of their transactional ids

**Found by** a test of the operator's tools.

**How it showed.** A user with the right on the id got the fatal `TRANSACTIONAL_ID_AUTHORIZATION_FAILED`.

**Cause.** An id that was used without a login belonged to an anonymous owner, which no user equals.

**Fix.** From format 23 on, the first user who initializes such an id, or ends its transaction, takes it over. So Flink can commit what it had checkpointed.

**Tests.** The case, and `a_name_that_is_transferred_keeps_its_transaction_for_its_new_owner_to_end`.
