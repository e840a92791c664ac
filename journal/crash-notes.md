# A crashed process proves its disk by a note in its machine's memory

**Decision.** From format 23, each replica notes its term and the end of its synced log in a file in `/dev/shm`, before anything leaves the node.
The next process believes a disk that reaches the note, and then needs answers only from a majority (`node/src/replica/rejoin/crash_note.rs`).

## The problem

A restarted replica [cannot tell that its disk is current](bugs/one-replica-gone-and-another-crashed.md), so in a group of three it waited for both peers.
With three racks, any crash during one rack's outage therefore stopped shards. A group of five with two dead [stopped at any restart](bugs/five-replicas-stop-while-a-minority-is-down.md).

## Options

They were compared by argument, and only the last was built.

| | Covers | Why not, or why |
| --- | --- | --- |
| [Stand-ins](stand-ins.md) | Reboots too | They need spare nodes, twice the disk, and a copy of each shard first. They do nothing in a cluster of three. |
| More [witnesses](clean-stops.md) | Clean stops in groups of five | A crash leaves no word with anyone. |
| A note that is written once, at the start | Nothing | It shows that there was no reboot. A folder can be rolled back without one. |
| **A note that follows each sync** | Every end of a process but a reboot | A backup of the disk does not have it, and it cannot be older than an acknowledgement. |

## Why it is safe

| Danger | Rule | Test in `sim/tests/simulator/crash_notes.rs` |
| --- | --- | --- |
| The disk is rolled back or emptied. | The log must reach the note, and the folder's list of processes must end with the note's. | `a_disk_that_is_rolled_back_…` |
| An old disk has polled its peers, and crashes before it has caught up. | The note includes the end that the poll made it wait for. | `an_old_disk_that_has_polled_…` |
| The node has run on another machine since. | That process polled a peer of every majority, which names it. Only peers that are sound count, since a restarted one may have forgotten the name. | `a_note_is_void_once_…` |
| Every peer has restarted, so none names that process. | A peer is sound only once its log reaches all that its own poll reported, also if it returned by a note. | `a_peer_that_has_returned_by_its_own_note_…` |
| The machine is restored with its memory, and the process is then killed. | The note has its running time, and a peer's answer says how long it heard that incarnation run. This field is why notes wait for format 23. | `a_note_is_void_if_it_was_restored_…` |
| A witness misses an incarnation, and later shows its record to an old disk. | After a clean stop, the note names the witness, whose answer is still needed. | `after_a_clean_stop_…` |

A leader [answers ahead of its disk](ahead-of-the-disk.md), but does not count that copy, so its note need not cover it. The replica backs no log behind the best of its sound peers, and serves nothing until it has applied that.

A note also refutes a [stale witness](bugs/stale-witness-after-vouch.md), if it shows a later end than the witness's record.

## What was left out on purpose

Two replicas that have both crashed do not count for each other, although each has its note. They would have to keep their peers' processes in the note too.
And two nodes that `tagline recover` has given up would then form a majority when they are started, which they cannot do today.

## What the tests showed

A generated test crashes, stops, isolates and rolls back nodes, and moves one between two machines. In its first 60 seeds, 281 replicas returned by their notes, and nothing was lost.
It is a weak test, though. With the planted bug `lazy-crash-notes`, which stops updating the notes, seed 455 was the first to lose a record. So each rule has a scripted test, and so has that bug.

A test on real processes then found three faults: [two notes](bugs/two-notes-elect-a-leader-without-acknowledged-records.md) lost records, [a crash during a start](bugs/crash-during-a-start-voids-the-crash-note.md) lost the proof, and [an old folder](bugs/old-folder-and-its-note-undo-a-recovery.md) kept its note through a recovery.

## Cost, and what is left

- A node makes one more `pwrite`, of about 30 bytes for each replica, in each turn in which a sync has ended, and once a second when idle. It was not timed.
- A return by a note waits 300 ms for the other peers first.
- A reboot beside a dead peer still needs an operator, and so does a container whose `/dev/shm` is new at each start.
- So does a crash of the second survivor before the first has caught up, its pause of over 3 s while the first is down, and the death of the witness during a clean stop.
