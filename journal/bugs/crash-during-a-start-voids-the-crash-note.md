# A crash during a start voided the crash note

**Found by** a test of [crash notes](../crash-notes.md) on real processes, in [the case of this name](../../tests/cases/crash-during-a-start-voids-the-crash-note). No release had it.

**How it showed.** With one of three nodes dead, another was killed a few milliseconds after it had opened its port. At its next start it waited for the dead one.

**Cause.** The folder, or a peer, learnt the new process's id before the note did. To the next process, that looked like a run on another machine.

**Fix.** A process adds its id to the note first. The note keeps the ids of up to 64 processes that ended before they wrote to the folder, and those are no news when a peer names them.

**Tests.** The case, and the starts of no length in `with_one_node_dead_the_others_crash_in_turn_again_and_again`.
