# An independent review of the fixes for twin processes and empty disks

## What was attacked

| Attack | Result |
| --- | --- |
| A clock is set back, and a node hears late of its predecessor | **Broken, and fixed.** The node exited though it had no twin. It now polls its peers again. |
| A replaced machine whose clock was ahead takes its address back, after all its peers have restarted | **Broken, and fixed** in the same way. Records were lost. Nothing has to be kept on disk. |
| A node hears only at second hand that a peer had another process | **Fixed.** It did not pass that on until it had other news, so the peer might not poll again. Found by reading. |
| A node on a new disk counts a replaced process's answer to its poll | Held, in two new tests in `twins.rs`. Without a leader, a poll has a second round. |
| Only one of two nodes can dial the other | By reading, they get no link at all. The operations guide says so; the journal did not, and now does. |
| A copy is started elsewhere while its node is down | By reading, no peer hears it. But it runs and beats until the node is back, so the node can look alive. Not fixed. |
| A caller that is not in the topology | By reading, it is checked at its first message after it is listed. No harm was found. |
| A witness lets an empty folder in | **Broken, and fixed.** A fresh seed had two empty folders return in turn, and lost what they had acknowledged. Such a folder now waits for both peers. So `it_may_come_back_empty_if_its_witness_has_all_that_it_had` was replaced by a test that expects the wait; that change is the reviewer's own, and [was checked by another](limits.md). |
| Secured clusters | By reading, a caller is called back only after its certificate has been accepted. |

## Tests that were changed

| Test | Change | Verdict |
| --- | --- | --- |
| The simulator's `world/duplicate_nodes.rs` | It restarted a node that exited on hearing of a successor, after a seed had failed | **Weaker, and undone.** A run now fails if a process is told to exit with no twin. Sightings also travel in every run now, and not only once there is a second machine. |
| `server/tests/cluster/hostile.rs`, `security/native.rs` | The greeting has its new fields | As strict. |
| `store/tests/store/damage.rs` | `set_aside` is given the owner | As strict. |
| `store/model` | The owner's empty mark is not counted among the files that are left | As strict for every file that there was before. |
| `controller/tests/startup.rs` | `Rejoin` counts as a start | As strict: it is checked like one. |
| `tests/control/identity.rs` | One more port, and new tests | As strict. |
| The simulator's `hosts.rs` | A wiped node leaves the note of loss | Right: a real node does. |
| The simulator's `operator.rs` | A node counts as harmed until its note is gone | Right, and slightly narrower. A restart with the note still there doubts the disk again, so a second loss would be a damaged majority, which must stop. |
| The simulator's `nemesis.rs` | No other disk is harmed, and no shard moves, while disks are unmounted | Right. That fault is new, and takes a majority already. |
