# A replica follows first, and copies history with spare capacity

**Decision.** From format 22, a replica that lacks much accepts its leader's snapshot at once, notes each tag's missing range in its store, and follows new entries. `node/src/replica/repair/backfill.rs` fills those ranges
as fast as commits allow, with no floor. The leader gives it no vote, and counts none of its acknowledgements, until it is whole.

## The problem

A copy [came before the snapshot](catching-up.md), so it raced the 64 MiB that a leader keeps of its log. A replica that lost the race [never caught up](bugs/replica-never-catches-up.md).
To win it, each node [could always take](copy-pacing.md) 9.4 MB/s and twice its shards' growth, in pages of 1 MiB or more. On links of 100 Mbit/s, of which the live load needed 56%, rebuilding a lost rack took the median
charge from 20–53 ms to 956–1,157 ms in three runs. At 200 Mbit/s it went from 82 to 874 ms.

## Options

| | verdict |
| --- | --- |
| A lower floor, or none | The copy may then never end. |
| Keep the leader's log on disk for the copier | The leader's disk would hold dead bids for as long as the slowest copy takes. Not built. |
| Follow first, and let the repair of damage fetch the rest | A full follower already did so. But repairs go one tag and one page at a time, unpaced, and the store's list of gaps made each trim cost as much as there were tags. |
| **Follow first, with a paced bulk path and gaps by tag** | Chosen. |
| Fetch the newest slices first, or let expiring state age out | It would save copying what is about to be trimmed. The store reads only forwards, so it was not built. Trims do narrow what is left. |

## How the parts were chosen

**The note is in the write-ahead log.** A full follower waited for a manifest before it accepted its snapshot. That wait would itself race the leader's log. The ranges are now the data of the ballot's frame, just before the snapshot's.
Ranges whose snapshot was never installed are dropped at the next start.

**A voter that copies is not counted.** Making it a learner would take two changes of members, and could not be undone once another voter had failed. Withholding its acknowledgements would close Raft's window.
So each answer says whether its sender is copying, and the leader lowers the acknowledged index to what has already committed. It stops doing so when the other voters have failed to store an entry for 200 to 400 ms.

**The throttle.** One page of 1 MiB holds a link of 100 Mbit/s for 84 ms, whatever the mean rate. So a page is now what the rate has allowed since the last, from 16 KiB to 8 MiB. The rate begins at 1.2 MB/s, where it began at 19.
The old test of strain, half again the worst latency and 10 ms, could not keep a median within a fifth. The new one compares each 100 ms's mean with the usual mean, a tenth of it, and its usual spread.
Without a floor, any lasting rise of latency would starve the copy, and following is itself such a rise. So all backfills rest for 0.4 s in every 2.5 s of the wall clock, and what is usual is learnt again in each rest. That costs 16% of the highest rate.

## What failed

The first version let every long copy follow first. Twenty of the simulator's 482 tests then failed, for these reasons:

- **Two wiped replicas of three elected each other** while only the third had the records. A voter now follows first only after an entry has committed beyond all that it may once have acknowledged.
- **A copy whose sources had died switched over by its timer,** and so gave a recovery a state with holes in place of an older whole one. It now switches only when a page or a snapshot arrives. The catalog is always copied first.
- **Nearly full followers followed first,** and used room that they could not spare. It now takes the room that a new replica needs.
- **A hole that a source did not know of fell between two small pages,** and was copied. The receiver now checks each tag's offsets across pages.
- **A recovery from a replica that was still copying never ended.** An emptied node that was leaving the shard never said that it lacked the records, so their loss could not be proven. A leader that lacked them itself never told a copier to stop waiting for them.
  And `accept-losses` did not cover a loss at the start of a partition. All three faults were older, and had been out of the simulator's reach, whose operator never gave records up. It now does so as the command does.

Such a recovery also took two runs of the command, where `recovery-from-a-half-copied-replica-leaves-holes` demands one. So a plan now names what a lone survivor had yet to copy. Giving that up unsearched [lost records](bugs/recovery-gives-up-what-a-survivor-has.md).

## What was measured

In `rebuild-delays-charges`, the median queue at the worst link went from 3 to 8 ms while replicas were rebuilt, and the busiest link from 49% to 65% full. That was the first version, on an overloaded host, where the median charge went from 121 to 220 ms.
On a calmer host the finished version took the queue from 1 to 2 ms, the link from 50% to 69%, and the median charge from 11 to 16 ms. **That is 1.45 times, and the target was 1.2.** Each is a single run.
The median was already 14 to 15 ms in the first two seconds, while the copy was slow. So much of the rise is probably the third replica's live entries, which no throttle can spare. That was not measured apart.
In `replica-never-catches-up`, the replica was in sync after 4 s, with one snapshot.
Against a model of a bottleneck with 3, 50 or 150 MB/s to spare, the throttle takes over half of that, and keeps the median within 1.2 times (`node/src/catch_up_throttle/tests.rs`). The parts were not measured apart.

## An old disk does not vote

A voter on an old copy of its own disk looks like one that has only missed much. It followed first, was then as good as any voter in an election, and could win one, all before it had the old records.

| | verdict |
| --- | --- |
| Every voter copies first after a restart | The commonest long copy would again hold up commits, and take its floor from the live load. A restart in mid-backfill would still have voted. |
| **A replica that has not been whole since its node started abstains while it copies** | Chosen (`node/src/replica/leadership/abstention.rs`). It votes after 400 ms without a leader, and campaigns after 800 ms. |

The cost is one more round of an election, if the leader of three dies during such a copy. With one wait for both, the copier won the election itself, and had to hand over again.

Abstaining until the copy has ended was tried later, so that no disk would ever vote before it has its old records. Four of the 72 tests of copies failed, and it was not kept.
With a wiped replica and a dead leader, a commit took 29.6 s where 2 s are allowed. And a shard that was recovered from a copying survivor never elected a leader, since that copy ends only once a leader has given up what is lost.
The vote itself loses nothing: the poll makes it safe, and [a disk is superseded](bugs/missed-mounts-in-a-rolling-restart-lose-records.md) only beside a whole majority. A hole still takes the loss of every whole replica.

## Where the throttle starved a copy

Two of some thousand seeds of `grace` and `growth` had not finished a backfill 30 s after their faults. On 48 machines, 20 of 96 replicas were still copying after 100 s of an idle cluster, at under 10 MB/s each.
Printing each verdict showed that periods were "too slow" as often in the rests, when nothing was copied, as in between. One slow sync was enough, since it counted twice the limit in a mean of three periods.
Each such alarm cost a third of the rate, which took 18 periods to regain. So any noise in more than one period of twenty took the rate to its floor, and the climb from there took ten seconds.

Now only two slow periods in a row are a strain, since a queue lasts and a spike does not. A run of strained periods counts once, and afterwards the rate rises by a fifth in each period until it nears two thirds of what it was.
A strain at a rate that is too slight to matter sets no such bound. In the model with 150 MB/s to spare, one slow sync a second used to leave 0.7 MB/s, and a stall of two seconds left 48 MB/s for the next twenty. Both now leave over 75.

A backfill is not paced at all while most voters are lacking or out of reach, or the shard has had no leader for a second. The next failure would then lose records, which outweighs latency.

A newcomer used to copy until 1.5 times the reserve was left. On a large disk that is well past the point at which a job is told that room is running out, and gives up state. It now stops before that point.

## What is left

- If every whole replica is lost while a voter is copying, a recovery has its new entries and a hole, where it used to have an older state without one. Less is lost, but a job whose changelog has the hole cannot go on.
- A plan warns of older records whenever the best log's replica is copying, even if another survivor has them.
- At first a voter with an empty or old disk followed first too. It then took part in elections before it had the old records, and a node must catch up before it votes. So it copies first, as before.
  Making it a learner for that time would cure its race, and was not built. A voter that only lags keeps its vote, as it always did in Raft.
- Such voters, halted replicas, and clusters in format 21, still race. The window and the floor stay for them.
- A shard has one page on its way at a time, so its copy is limited to 8 MiB in each round trip.
