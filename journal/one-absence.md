# One rule for how long a machine is avoided

**Decision.** Whatever its symptom, a sick node stays out for 10 s after that was last seen, and three times as long after each relapse. Slow syncs must last for seconds where other nodes have slow spells too,
and only a quarter of the nodes give way for those. `tagline wait` no longer waits for an avoided node to lead.

## The problem

In 198 s without a fault, twelve virtual machines had 17 verdicts of sickness, 155 handovers and 688 moves of tasks. Up to five were sick at once, and one rack came to lead 27 of 48 shards.
Seconds with a move had a median p99 of 123 ms, and the others 76. There were three causes.

- A slow disk was avoided for 4 to 32 s, a paused node for 10 s times three for each relapse, and a starved one for 120 s for each. Thirteen of the verdicts were of the first kind, and six of the first 14 relapses came within 9 s.
- A spell of 0.6 s was enough. Each node compared itself with its median peer at that moment, and on busy hosts some node is always in a spell.
- Half of the nodes could give way for their disks. Each rack's leads go to the other two, so that is how they piled up in one.

## What was built

| change | why |
| --- | --- |
| One `absence` for every symptom | A node that leads nothing seems well, so a relapse is the only evidence, and each try delays events. |
| A node remembers the slowest syncs of its healthy peers, halving in 7 s. It gives way in 0.6 s only if its own are three times that, and otherwise after 5 s, or 2 s if its host is to blame. | A lone bad disk among quiet ones is found as quickly as before. A disk that hangs for 2 s gives way whatever its peers do. Nothing new is sent. |
| A quarter of the nodes at most for that slower verdict | Whoever takes over gets slower too. |
| One test for blaming the host, where there were two | It is 10 points more withheld time than the median peer's. |
| A starved node is not tried again while its host withholds 30% | It replaces the 120 s. Withheld time still shows on a node that leads nothing, so no try is needed. |
| Such a node also goes if its commits take twice as long as its peers', from 6 ms on | [On real machines](twelve-machines-raced.md) with quick disks, one that lost 41% of its cores had commits of 12.6 ms against 3.7. That is far below the floor of 100 ms, so it stayed, and the median second's p99 was 124 ms. |
| Probation has a record of its own | Lost leads used to count as relapses, so a node that was frozen a few times could be out for 810 s at its first verdict. |

Each sign now has one counter and one row in a table (`node/src/health/diagnosis.rs`). The code is no shorter, since the memory of spells takes the place of the rules that went.

## In the simulator

`simulate --noisy-hosts 200 --seed N` runs the job under the real controller on twelve machines in three racks. Hosts withhold 2 to 55%, and syncs have spells of 10 to 60 ms that last 0.1 to 3 s.
That gives twice the verdicts that we saw on real machines. The job has 48 tasks and not 400. Each cell has seeds 1, 2 and 3.

| | before | after |
| --- | --- | --- |
| Verdicts | 35, 30, 39 | 7, 12, 5 |
| Handovers | 273, 241, 357 | 46, 96, 33 |
| Moves of tasks | 108, 40, 60 | 34, 76, 30 |
| Most nodes sick at once | 6, 7, 6 | 4, 4, 3 |
| Most of 49 shards led by one rack | 38, 28, 38 | 25, 27, 25 |
| Seconds for which the worst host was in use | 3.6, 4.1, 0.7 | 10.6, 11.0, 0.5 |

The changes were not counted apart. Moves fell by only a third, and rose for one seed. Most of those that are left take the tasks off the three worst machines once.
Four can be sick at once, because a node counts only the peers with which it shares a shard.

## On real machines

[On hosts that withheld 11 to 13%](twelve-machines-raced.md), one run of each had 19 handovers and 142 moves against 136 and 577. On hosts that withheld 3 to 8%, three runs of each had 62 handovers against 68 in all, and **515 moves against 327**.
Every verdict in those three was for CPU time. So the sign for badly starved machines, which came between the two races, probably spends what the rule saves. Its gain was not measured apart.

## What it costs

- On busy hosts the worst machine keeps its work some seconds longer.
- A disk that was slow for one second is avoided for 10 s and not 4, and its tasks move at its first relapse.

## Options not built

- **No verdict for slow syncs at all,** once commits do not wait for the leader's disk. A leader may run only so far ahead of its disk, so one that stays slow must still go.
- **Handing leads to the replica that leads least.** Nodes would have to tell each other how much they lead, and tasks would no longer follow their leaders, since the controller goes by the order of replicas.
- **Letting `tagline wait` excuse a node that clients cannot reach.** If a restart caused that, a roll would go on to put every node out of their reach. A hung disk needs no exception, since its replicas are not in sync.

## Fewer tries

Three things made the moves on calm hosts. We found them by reading, and in the simulator's list of verdicts. The race on real machines was not repeated.

| cause | now |
| --- | --- |
| The sign for bad starvation began and ended at 30% of the time that a machine asks for. The worst of twelve calm hosts withheld 18 to 26% of all its cores, which is about that much. | It begins at 45%, and must last for 10 s. The machine that led to it lost 41% of all its cores, which is still enough. |
| A starved node whose host withheld less than 30% was tried again after 10 s, where 0.6.0 waited 120. | It stays out for up to 110 s while its host is to blame, unless a worse peer needs its place. |
| A node counted only the sick nodes that it hears, and so none of its own rack. One that was out already also came back whenever two others were. | Peers pass on who is out (`node/src/health/neighbourhood.rs`), from format 23 on. A starved node keeps its place. While three or more fill the quarter, a further node goes for syncs of under 100 ms only after 5 s. |

With `--noisy-hosts 100`, seed 1 had 7 verdicts, 46 handovers, 34 moves and four nodes sick at once. It now has 3, 14, 14 and three. Seeds 2 and 3 have 5, 28, 20 and three, and 3, 14, 13 and three.
The second row alone, with a stricter rule for blamed hosts that we dropped, gave 4, 27, 20 and four. So the test has its first limits again, of 40 handovers and three sick nodes.

The cost is that a machine whose host withholds 30 to 45%, and whose syncs are quick, keeps its work and sets the tail.
