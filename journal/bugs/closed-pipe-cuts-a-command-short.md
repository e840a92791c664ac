# A command whose output was closed stopped halfway, and exited 0

**How it showed.** In `closed-pipe-cuts-a-command-short`, `certs` made one of three certificates and `clock accept` left shards refusing producers, each with status 0.

**Cause.** Any broken pipe ended the program with success, wherever it came up.

**Fix.** Printing a line to a closed pipe does nothing, and the command goes on. Only `stream read`, `log read` and `log last` end there.

**Tests.** `a_command_finishes_its_work_although_nobody_reads_its_output` and `a_follower_that_nobody_reads_ends` in `tagline/tests/control/printing.rs`.

**Cost.** None.
