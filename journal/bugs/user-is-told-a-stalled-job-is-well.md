# A user was told that a stalled job was well

**How it showed.** In `user-is-told-a-stalled-job-is-well`, a member's `status` showed a stall, and that of a user who may read every stream showed a lag of 0.

**Cause.** Only administrators could ask a shard for its time, which the measurement needs. A refused or unanswered question left the task's own figure in place, unmarked.

**Fix.** Any user may ask for a shard's time, so whoever may read every stream gets the log's figures. Other users get a warning that stalls cannot be seen.
A job's `tasks_unconfirmed` counts the tasks that were not measured for any reason, and tables mark its lag as unconfirmed.

**Test.** `a_user_is_shown_a_stall_or_is_told_that_it_cannot_be` in `tagline/tests/security/command_line.rs`.

**Cost.** `status --json` has one more field.
