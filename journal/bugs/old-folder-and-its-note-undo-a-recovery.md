# An old folder and its crash note undid a recovery

**Found by** a test of [crash notes](../crash-notes.md) on real processes, in [the case of this name](../../tests/cases/old-folder-and-its-note-undo-a-recovery). No release had it.

**How it showed.** A node's folder was copied to another path, and the cluster was recovered there without a hung node. Later the node was started on its old folder, while its healthy peer was down and the hung one awake.
The two went on without the records that the recovered shard had acknowledged.

**Cause.** Each path had its own note. A note is voided by a peer that names a later process, and a recovery lets a process in without that peer.

**Fix.** A machine has one note for each node, so a process on any folder replaces it.
And a peer that has been frozen for over 3 s since the note's incarnation last answered it voids the note, much as a frozen witness gives up its record. That covers a hung node, whichever machine the other has moved to.

**Cost.** After such a pause, the crashed replica waits for all of its peers.

**Tests.** The case, `a_peer_that_has_been_frozen_since_may_have_missed_a_recovery`, and the unit test in `server/src/crash_note_file.rs`.

**What remains.** If the node has moved to another *machine*, the old one keeps its note until it is rebooted. The loss then takes a given-up node that was cut off and has run on, a start on the old machine, and no survivor within reach.
The two have the same memory and messages as after a crash beside a dead peer, as with [a stale witness](stale-witness-after-vouch.md). Before crash notes, that took a clean stop.
The test is `known_issue_a_note_on_an_old_machine_is_believed_beside_a_node_that_a_recovery_has_given_up`.
