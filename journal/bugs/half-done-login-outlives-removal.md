# A login that was begun before a user's removal could be finished after it

**How it showed.** In the case `half-done-login-outlives-removal`, a removed user finished a SCRAM login six seconds later, and deleted a stream.

**Cause.** The account was looked up at the first message of the exchange, and not again at the last.

**Fix.** When any login ends, the node looks the account up again. It must still have the password that was proved, and the login gets its present rights.

**Test.** `a_login_that_began_before_a_removal_or_a_new_password_cannot_be_finished`, in `crates/security/src/sasl.rs`.

**Cost.** None.
