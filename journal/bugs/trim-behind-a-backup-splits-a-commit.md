# A trim that followed a backup could split a commit

The independent test of backups and recovery on 2027-01-08 found `trim-behind-a-backup-splits-a-commit` by reading. While a backup runs, a task's trim of its changelog goes only as far as has been copied, which can be inside a commit of several markers. A replay from the changelog's start then failed as undecodable, until the backup had gone on. A unit test reproduced it. It was not staged on real processes.

**Fix.** A replay passes over the rest of a commit that it begins in. The task had asked to have all of it trimmed. If no whole commit follows, the state counts as lost, and never as empty.

**Test.** `a_replay_may_begin_inside_a_staged_commit_but_does_not_count_that_as_replayed`.
