# Consumers skipped records after a restore that took less than a second

**How it showed.** In a repeat of run 908 of [the audit](../audit.md#the-tenth-round), with folders in memory, the nodes were killed at 9.6 s and took writes again at 9.99 s.
Both consumers missed the first 19 clicks of a partition. The case is `restore-within-a-second`.

**Cause.** A batch's epoch is the second of its stamp. The first batches after the restore had the same epoch as the last that it undid, so that epoch ended after them.

**Fix.** A node does not start until the oldest file in its folder has been there for a second, by its inode's time of change (`commands/fresh_copy.rs`).
A backup is copied into place after the nodes have stopped, so the new history begins in a later second.

**Tests.** The case failed three times of three before the fix, and CI runs it. `a_node_waits_until_a_copied_folder_is_a_second_old` checks the length of the wait.

**Cost.** Up to a second at a start on a folder that has just been copied or made. Other restarts do not wait.

**A second fix.** Three ways to restore were not waited for. A rename leaves all the files old, and `rsync -a` leaves old those that are the same. Both set the folder's time of change apart from its
time of modification, which a node's own writes never do, so the node now also waits until that is a second old. And a time in the future, as a file server may give, meant no wait. It now means one second.
The three tests are in `fresh_copy.rs`, and each failed before. The one for `rsync` imitates it. A node whose clock is behind its oldest file now starts a second later, and so may a
secured one that starts twice within a second, because it sets its folder's mode.

**What remains.** A snapshot that is rolled back has only old times, and so has a backup at which a link, a mount or `--dir` is pointed. They are not waited for. See
`known_issue_a_backup_that_is_linked_into_place_is_not_waited_for`. A wait at every start would cure that, and would slow every restart by up to a second. It was not tried.
Neither helps if the old leader's clock was ahead of the new one's by more than the restore took.
