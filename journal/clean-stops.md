# A replica that stops cleanly leaves word with one peer, and needs only that peer to return

On SIGTERM, a replica in a group of three leaves Raft, and gives its last term and the end of its log to one peer, its *witness*. The witness keeps that
record in memory and shows it only to the next life that it hears from. That life treats the term as voted in and backs no log behind that end, exactly
as it would after [polling both peers](returning-replicas.md). The group's members do not change, and the disk may be an old one. An [empty one](bugs/unmounted-disks-of-one-shard.md) waits for both peers.

## The problem

With one of three nodes dead, restarting another stopped its shards until an operator vouched. The restarted replica cannot tell that its disk is
current, and the dead peer might hold records that only the two of them had.

## The options

They were compared by argument, and only the last was built.

1. **A mark of clean shutdown on the disk, or a counter in shared memory.** A copied folder or a restored virtual machine brings the mark back with it.
2. **Take the dead peer's vote away.** In a group of two every commit is on both, so one answer is enough, even after a crash. But then the group cannot
   elect without both. If one of the two is lost and the "dead" peer comes back, two of three replicas have every record and can never serve it. That
   breaks P2 unless an operator can force a membership. No variant avoids this: if one peer's word is to suffice, the other two must be unable to
   commit without it. The proof also needs a second change of members, since a leader counts the old majority until it has applied the first.
3. **A record with one witness.** The replica makes itself unable to commit, and only while it is stopped anyway.

## Why the record is current

It bounds all that the stopped life did, since that life acknowledges and votes no more once it is made. It would be wrong if another life had taken
part since. But in a group of three, every life needs the witness's answer before it takes part: by the record, or by the rule that it hear both peers.
So the witness has heard of any such life, and has bound the record to the first. Each condition below closes one way around that.

| condition | without it | in `tests/simulator/clean_stops.rs` |
| --- | --- | --- |
| Only the first later life is shown the record. | A copy of the folder from the stop passes for current, days later. | `a_copy_of_the_folder_…` |
| There is one witness, never changed. | The next life returns through one witness, and the other still believes that there was none. | `only_one_peer_…` |
| The record's end is a floor for votes. | A replica on an old disk elects a witness that lacks a record. | `on_an_old_disk_…` |
| The witness has stored no entry since that replaces the voters, and is itself sound. | In another group, a life could return without the witness. | `a_change_of_voters_…` |
| The record quotes a token, which changes whenever the witness hears another life. | A delayed record arrives after the next life has begun. | `a_record_that_arrives_…` |
| The record is in memory. | It would go back with the witness's disk. | |

A virtual machine that is restored *with its memory* is a running replica that has forgotten acknowledgements. [Only a peer that has heard it since can tell](bugs/machine-restored-with-its-memory.md).

**Vouching** is the one way in that bypasses the witness. It is meant for a peer that is gone, and a process that is gone keeps no record. But suppose that an
operator vouches while the witness is running and cut off, that it stays cut off through that whole life, and that the disk is then rolled back. The witness
would show a stale record. So it now [watches the third replica](bugs/stale-witness-after-vouch.md), and gives the record up if it may have missed a life.

## What the simulator showed

Random runs now stop nodes cleanly, often beside a dead or cut-off peer, and then crash them, wipe them or roll them back. At `c780d7a`, no promise was broken in 6,000 seeds of `log`
from 10,000, in which 1,429 replicas returned on a witness's word, nor in 400 of `job`, 150 of `growth` and 300 of `deletion`.

Four conditions were then taken out, one at a time. Without the binding to one life, the floor, the check of members or the token, the matching script fails. In 3,000 random
seeds, only the missing floor was found, twice; the check of members was not tried there. So random runs alone say little about the others.

## Five replicas for the control shard

A group of five outlasts one dead node and one *crashed* one, if the other three stay up. The control shard is idle, so the two more cost little. It has five while
five nodes are alive and not drained, and goes back to three when they are not. It stays at three where five would put a majority on one of several racks.

## What is left

- A crash beside a dead peer still needs an operator. So does stopping both survivors at once, since each holds the other's record.
- A [change of voters](bugs/clean-restart-while-a-shard-heals.md) that ends during the stop voids the record. So does a second restart before the first has heard the witness.
- After a stop of the whole cluster, a control shard of five needs all five nodes or an operator, where it used to need three particular ones.
