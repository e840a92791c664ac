# Silent connections shut a newcomer out of a secured node

Fixed. A review of the manual against the code found it. The case is [`pending-logins-shut-out-a-newcomer`](../../tests/cases/pending-logins-shut-out-a-newcomer): beside 520 silent connections from one address, 0 of 10 logins from there succeeded.

A node refused the newest connection of an address that had its 512, although the manual says that it closes the oldest. It now does that. `a_host_gets_only_so_many_silent_connections_and_not_for_long` in `tagline/tests/security/native.rs` asked for the refusal, and now asks for an answer and for the oldest to close.
