# Review of the fix for a one-way cut beside a full follower (`d0aa52d`)

The fix cures [its bug](../bugs/one-way-cut-beside-a-full-follower.md), and no attempt lost a record. It caused one small bug, which is fixed:
[a follower with a slow disk was taken for absent in a new term](../bugs/slow-follower-taken-for-absent-in-a-new-term.md).

## What was tried

The scenes are in `crates/sim/tests/simulator/one_way_cuts.rs`. Each runs on one seed and ends with the simulator's usual checks.

| question | scene | result |
| --- | --- | --- |
| Can it lose a record? | The leader is destroyed at seven moments from 0 to 5 s after the cut. | Nothing is lost. |
| | Of five replicas, two are full and two hear nothing. The full ones defer their copies, and then two of the three that have the records are destroyed. | The shard commits, and nothing is lost. |
| Can it refuse producers, or call on a full follower, without need? | A voter copies a snapshot for seconds. A newcomer copies slowly during a move. The lead is handed over. The leader and its followers are paused. A slow follower applies a trim. One of five hears nothing. | No. |
| | A follower takes 800 ms for a sync, and the leader restarts. | Yes. This is the bug above. |
| Does it work while voters change? | The newcomer is cut off within 5 ms of getting its vote. | A trim commits. |
| Can it flap? | A cut lasts 13 s. | The term stays the same, every record is refused, and records are taken 200 ms after the link is mended. |
| | Ten cuts of 700 ms come 200 ms apart. | They do not add up, and no copy is deferred. |

With the new rule switched off, the two scenes on lost records, the one on changing voters and the lasting cut fail, so they do reach it.
A quiet shard that wakes was checked only by reading and by the fix's own test: a quiescent leader counts no ticks, and answers to keepalives reset the count.

## What the review leaves as it is

- If a follower's node sends nothing for a second while its disk stores a new term, the older rule on silence takes it for absent. With syncs of 0.8 to 3 s, the full follower then deferred its copy
  and producers were refused for some seconds, with and without the fix. At 400 ms that did not happen.
  This is a limit, and breaks no guarantee: it takes a full disk and a stalled one at once, P5 allows refusals during faults, Kafka clients retry this one, and it ends by itself. A leader cannot tell such a follower from a dead one.
- The scenes check that no copy is deferred without need. They do not measure the bytes left in the reserve, and none ran on real processes.
