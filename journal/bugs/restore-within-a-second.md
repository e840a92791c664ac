# Consumers skipped records after a restore that took less than a second

**How it showed.** In a repeat of run 908 of [the audit](../audit.md#the-tenth-round), with folders in memory, the nodes were killed at 9.6 s and took writes again at 9.99 s.
Both consumers missed the first 19 clicks of a partition. The case is `restore-within-a-second`.

**Cause.** A batch's epoch is the second of its stamp. The first batches after the restore had the same epoch as the last that it undid, so that epoch ended after them.

**Fix.** A node does not start until the oldest file in its folder has been there for a second, by its inode's time of change (`commands/fresh_copy.rs`).
A backup is copied into place after the nodes have stopped, so the new history begins in a later second.

**Tests.** The case failed three times of three before the fix, and CI runs it. `a_node_waits_until_a_copied_folder_is_a_second_old` checks the length of the wait.

**Cost.** Up to a second at a start on a folder that has just been copied or made. Other restarts do not wait.

**What remains.** A backup that is renamed into place, or a snapshot that is rolled back, has old files, and is not waited for. See
`known_issue_a_backup_that_is_renamed_into_place_is_not_waited_for`. A wait at every start would cure that, and would slow every restart by up to a second. It was not tried.
Neither helps if the old leader's clock was ahead of the new one's by more than the restore took.
