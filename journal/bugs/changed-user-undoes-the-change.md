# A user could undo the change that was to lock that user out

**How it showed.** In the case `changed-user-undoes-the-change`, a thief whose password had been replaced set another, and a removed administrator added itself back.

**Cause.** The node that held the connection judged each edit by the account as it was at the login. The connection outlives a change by half a second, and by longer on a node that is behind.

**Fix.** The node sends the login's account along with the edit, from the Kafka door too. The controller makes the edit only if that user still has the same password and the right. An edit that was already made is still confirmed when it is sent again.

**Test.** `a_login_cannot_undo_the_change_that_ends_it`, in `crates/controller/tests/controller/users.rs`.

**Cost.** One more kind of request between a node and the controller. Reads and writes of records, and commands to one node such as `node vouch`, still go by the login until its connection is closed.
