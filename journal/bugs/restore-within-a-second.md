# Consumers skipped records after a restore that took less than a second

**Fixed for good** when [clusters and disks came to be declared](../disk-identity.md). `tagline restore` sets its epochs ahead, so restarts no longer wait. The rest of this page describes the time before that.

**How it showed.** In a repeat of run 908 of [the audit](../audit.md#the-tenth-round), with folders in memory, the nodes were killed at 9.6 s and took writes again at 9.99 s.
Both consumers missed the first 19 clicks of a partition. The case is `restore-within-a-second`.

**Cause.** A batch's epoch is the second of its stamp. The first batches after the restore had the same epoch as the last that it undid, so that epoch ended after them.

**Two fixes that fell short.** A node first waited until the oldest file in its folder was a second old, and then also until a rename or an `rsync -a` of the folder was.
A snapshot that is rolled back has only old times, and so has a backup at which a link, a mount or `--dir` is pointed. Those were not waited for.

**Fix.** A node that starts on a folder that is not empty waits until the next second of its clock begins (`commands/next_second.rs`). It no longer looks at its files' times.
The undone history ended before the process began, so the new one begins in a later second, however the backup was put in place.

**Tests.** CI runs the case. With the argument `in-place` it starts the node on the backup where it lies. That failed four times of four before this fix, and held five times of five after it.
`a_restarted_node_waits_until_the_next_second_begins` checks the length of the wait. It replaces the tests of the files' times, and the expected failure for a link.

**Cost.** Every restart of a node takes up to a second longer, and half a second on average. A node cannot know, before it has started, whether all the others were stopped too.

**What it assumes.** The old leader's clock was not ahead of the new one's by more than the restore took.
