# Review of three fixes beside hung or full disks, and of the audit of `simulate room`

No way was found to lose a record or give a wrong answer. The three fixes change only when a leader hands over, wakes, or calls on a full follower. They leave the rules for votes and commits alone.

## Handing over beside a hung disk (`414251b`)

**It caused a new bug, which is fixed.** It took a slow disk for a hung one. See [its page](../bugs/cut-off-leader-beside-a-hung-disk.md).
Two replicas of five were killed, a third was slowed, and one producer wrote for three simulated minutes. The table gives the records that committed, and in brackets the changes of term.

| delay of each disk job | before `414251b` | with it | now |
| --- | --- | --- | --- |
| 0.3 s | 324 (0) | 324 (0) | 324 (0) |
| 0.7 s | 148 (0) | 144 (6) | 148 (0) |
| 1 s | 102 (0) | 77 (23) | 102 (0) |
| 2.5 s | 42 (0) | 18 (25) | 42 (0) |
| 5 s | 21 (0) | 0 (34) | 21 (0) |
| 100 s | 1 (0) | 0 (1) | 0 (1) |

## Waking a full leader (`f49a2ba`)

**It holds.** The disks of an idle shard were given 15 mixes of free room, on and around each limit. There was at most one handover, and none in the two minutes that followed.
Each time, traffic went back to the quiescent rate once there was room. Until then, a shard that has left its preferred leader sends heartbeats, as its page says.

## Passing over a follower that cannot write (`1487d86`)

**It is safe, but missed a case, which is fixed.** The leader still waited for good for [a follower whose disk hangs](../bugs/leader-counts-on-a-follower-whose-disk-hangs.md).
Each of the three replicas was wiped in turn, at four moments before and after the full follower deferred its copy. The audit passed in all twelve runs once the disks had room.

## The audit of `simulate room` (`719971c`)

**The old test was wrong, and the new one is as strict as the promise.** Seed 9373274 was seen to fail before the change and to pass after it. The rest was judged by reading.

- The documents promise that producers are refused while a majority lacks room. The old audit demanded a record then.
- No seed, fault, limit or workload has changed. The new code acts only after the old wait has failed, so a run that passed is the same run.
- The excuse needs half of the replicas of every stuck shard to be below the limit at which producers are refused, as measured on the disks and not as the nodes report it. A leader that alone is full is not excused, so the bug of `f49a2ba` would still fail.
- The trim must then commit, and the same record must be taken.
- It has two blind spots, in excused runs alone. Up to half of a disk may be waste, so it would not notice a store that [reclaims late](../bugs/refuses-producers-before-it-reclaims.md). The extra trim also removes the last records before the audit reads them.

## Seed 41003364 of `simulate room`

It is [a bug of its own](../bugs/only-complete-log-is-on-a-full-disk.md), which now has an expected failure. The shard stops, and loses nothing.
