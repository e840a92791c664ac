# A frozen sink and an ALTER blocked the table

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `frozen-sink-and-an-alter-block-the-table`. An `ALTER TABLE`
waited for a frozen task, and its successor waited behind the `ALTER`.

**Cause.** The successor checked the table, which takes a lock, before it ended the earlier connection.

**Fix.** It ends that connection before it takes any lock on the table or its partitions.

**Test.** `test_a_successor_ends_a_frozen_task_for_which_an_alter_table_waits`.
