# Recoveries are simulated under the real controller

## The problem

`job-recovery` had a job, moves, new shards and backups, but a stand-in for the controller, a fixed set of nodes and no compaction. Testers' worst finds had been in just those parts.

## Options

| Option | Verdict |
| --- | --- |
| Widen `job-recovery` | Its pinned seeds would no longer reach their scenes. |
| Run the real agent on the simulated network | It uses tokio's timers, random choices and files, so a seed would not replay. Not built. |
| **A new subject, `cluster-recovery`, around the real cores** | Chosen. |

The controller, its search for a later catalog, the trimmers, the cleaners and the workers are real. The search was split from its I/O for this. The simulator has its own versions of the agent's loop and of the command's last step. It leaves out the check for a rolled-back control shard, and the command's discovery of nodes, which has a scripted test.

## What it found

About 2% of the first 850 seeds [lost a compacted partition's old keys](bugs/recovery-loses-a-compacted-partitions-old-keys.md), or met [a move that handed nothing over](bugs/two-lost-moves-hand-nothing-over.md).

## Changes to the checkers

- A job counted as visibly stopped at its first error. Some errors pass once a lost move is repeated, so a task must now stay failed for two seconds.
- `recovery` 11728165409876 gave one offset to two records. The kept log ended in records that were never acknowledged, and two nodes that were wrongly taken for lost ran on and acknowledged others there. Neither side can know of the other, and the plan warns of both halves. The checker had allowed this only if both records were sent before the plan. It now also allows a later one, if lost nodes ran on and the cluster has not kept it.
- N105: `backup` seed 230474103717903 no longer added a shard, set a clock ahead or recovered anything. A script that asserts its scene has replaced it.
