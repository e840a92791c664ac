# A frozen sink with a role blocked its successor

It was found by the independent test of the Postgres sink and lookups on 2027-01-08, as the case `frozen-sink-with-a-role-blocks-its-successor`. With `ALTER
ROLE ... SET role`, the successor waited for the frozen task's locks for good.

**Cause.** It looked for sessions of `current_user`, but they belong to the user who logged in.

**Fix.** It ends whatever earlier sessions its login or its role may end. If one that it may not end is writing, it says so and prints the statement.

**Test.** `test_a_successor_ends_a_frozen_task_that_acts_as_another_role`.
