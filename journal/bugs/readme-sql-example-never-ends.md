# The README's SQL example never ended

**Found by** the independent test as a user on 2027-01-08. The case is `readme-sql-example-never-ends`.

**How it showed.** `stream read revenue --follow --limit 2` printed the sum 350, and waited for a second row.

**Cause.** Both orders are in one commit, which writes a key only once.

**Fix.** The example reads one row.

**Test.** The case takes the statements and commands from the README, and `.ci/suites/sql` runs it.
