# A sink's takeover ended other programs' transactions behind a pooler

**Found by** the independent test of clients and connectors on 2027-01-09.

**Cause.** A successor ended every session that had its predecessor's `application_name`. PgBouncer 1.18 leaves that name on a session which it lends to a client without one.

**Fix.** A session in a transaction is spared, unless it has or awaits a lock for writing the target or the table of progress.

At first that table was found by `to_regclass`, which needs a right to its schema. An independent test of this fix showed that this stopped a sink whose login has its rights only through `SET role`.
It is now found in `pg_class` (`test_a_login_that_acts_as_another_role_needs_no_right_of_its_own_to_the_schema`).

**What remains.** A nameless program in the same pool can still be ended while it writes the sink's own table, or if it is lent an idle session at the moment when that is ended.
Idle sessions must be ended, since a predecessor could otherwise begin a transaction and freeze in it. A name or a Postgres user of its own protects the program. The case `takeover-ends-a-session-that-inherited-the-sinks-name` shows the first, with a program that takes the name itself.

**Test.** `test_a_successor_spares_another_program_that_has_inherited_its_predecessors_name`.
