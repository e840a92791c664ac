# Two crash notes elected a leader that lacked acknowledged records

**Found by** a test of [crash notes](../crash-notes.md) on real processes, which is kept as [`old-machine-elects-a-leader-without-acknowledged-records`](../../tests/cases/old-machine-elects-a-leader-without-acknowledged-records). No release had it.

**How it showed.** A node ran on a new folder for a while, and all three nodes were then killed. A laggard returned by its own note, and the moved node by the note of its old folder. 100 of 160 acknowledged records were gone, and `status` said nothing.

**Cause.** A note is safe because each sound peer either names a later process, or has what that one acknowledged. A replica that had returned by its note was sound at once, on the ground that its disk had forgotten nothing.
But its memory had forgotten the name. That shortcut was taken so that both survivors could crash in quick succession.

**Fix.** It takes the best log of a sound peer for its floor. A returning peer may die again, and nobody might ever reach its log. So it is not sound, and backs no shorter log, until it has caught up.

**Tests.** The case, and `a_peer_that_has_returned_by_its_own_note_counts_only_once_it_has_caught_up` in `sim/tests/simulator/crash_notes.rs`.

**Cost.** If the second survivor crashes in the moment before the first has caught up, the shard waits for the third replica.
