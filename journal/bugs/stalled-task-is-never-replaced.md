# A task that turns without committing is never replaced (open)

The controller replaces a task only if its worker is silent or its thread hangs. One whose input piles up for another reason is shown as stalled, and stays where it is.
No fix was tried. A rule must tell it from a task that waits for a shard or for another input, which a takeover would only set back.

**Test.** `known_issue_a_task_whose_thread_turns_is_not_replaced_although_it_commits_nothing` in `control/tests/controller/hangs.rs`.
