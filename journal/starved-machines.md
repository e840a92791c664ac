# One starved machine must not hold up the rest

**Decision.** A task may have up to 3 MiB of full markers in flight, where it had two markers. And a node whose host withholds CPU time gives up its leads and its tasks once its commits are slow.
On twelve machines at 12,000,000 events/s, one of which its host starved, the two changes took the p99 from 8,323 ms to 877. That is still far above 150.

Latencies here are p50 / p99 in ms, from single runs. We cannot make a host withhold time, and how much it withholds changes from minute to minute. **So these runs are evidence, and no race.**

## The problem

About one virtual machine in ten loses one to three of its eight cores to its host, for seconds or for minutes. Its tunnel then carries less: one connection had a round trip of 76 ms and 2.7 MB unsent or unacknowledged.
Charges waited for tens of seconds, and the node never called itself sick. There were two causes.

**A task's rate was limited by the time of a commit.** A marker takes no more input at 256 KiB, and only two large markers were in flight. The busiest ledger needed 10 MB/s, and made only 57 markers a second on such a machine.
It fell 3 s behind while its thread was a quarter busy. Producers may have 2 MiB in flight for each stream, so the log went on taking input that the task could not commit.

**A busy node had an excuse for everything.** From 64 MiB/s on, slow syncs and lost packets are [put down to load](overload.md), so that overload moves no lead.

## The markers

| option | verdict |
| --- | --- |
| Larger markers | A takeover reads whole markers, so it would read more. Not built. |
| More markers in flight at all times | Under load, markers should grow and not multiply. Not built. |
| **More in flight only when the next one is full** | Nothing changes for a task that keeps up. A job's tasks on one shard share 6 MiB, so a large job that catches up queues no more than before. |

## The symptom

| what a node looks at | verdict |
| --- | --- |
| Withheld time alone, from 40% | Built, and reverted. A machine that lost 21% fell 7 s behind, while another that lost 15% kept up. |
| The mean of its commits | The ledger's shard has many small, quick commits. The mean was 26 ms on a node whose tasks were seconds behind. |
| The mean weighted by bytes, whatever the cause | It would also cover a CPU quota or a slow link. But in the simulator it took the lead from a busy node with long syncs and lost packets, even from 300 ms on, and such a node must keep it. |
| The same, unless it leads more than its peers | A slow node commits less than it is offered, so it seemed to lead less. |
| **That mean from 100 ms, or slow syncs, together with 10% of withheld time** | Both must be three times the peers' median for two seconds. Nodes on one machine lose the same time, so this does not fire there. |

The node stays sick for two minutes, since it cannot tell whether it has recovered without leading again. No node goes while one of its peers is sick, because those that take over get busier.
A sick leader used to give up a handover after 270 ms. That is less than a commit may take here, so it now waits for two more of its own commits.
The handover helps only because [four shards](four-shards-a-node.md) go to four machines.

## Figures

All are from twelve machines with four shards each, but for the first row. The last column gives the cores that the worst machine lost.

| events/s | build | latency | withheld |
| --- | --- | --- | --- |
| 10,000,000 | one shard for each node, and neither change | 408 / 19,792, and only 8,600,000 taken | 1.8 |
| | neither change, in four runs | 48 / 432, 58 / 457, 49 / 136, 53 / 137 | 1.0 to 2.0 |
| | the markers alone, in two runs | 58 / 492, 42 / 114 | 1.5, 0.8 |
| 12,000,000 | neither change | 61 / 8,323 | 1.3 |
| | both, on the same machines a minute earlier | 71 / 877 | 1.9 |
| | neither, and both, on machines that kept up | 53 / 137, 55 / 155 | 1.0, 1.1 |

In the run with both, the node's commits reached 156 ms, and it handed over in the fifth second. The p99 then stayed between 300 and 1,200 ms, since its neighbours led 1,330,000 events/s each.
**No run shows a gain from the markers alone.** That change rests on the arithmetic above.

In the last run, at 10,000,000 events/s, one machine lost only half a core on average. The p99 rose to 3 s over half a minute before it called itself sick, and was then 61 to 74 ms. So the handover cures the delay, and the thresholds are too cautious.

## Wrong guesses

- We thought that BBR's pacing suffered on a machine that is paused often. With CUBIC, two runs gave 46 / 161 and 55 / 120, against 48 / 93 and 54 / 111.
- We expected a starved machine's commits to take hundreds of milliseconds. Tasks fell behind long before that.
- At first, slow syncs on a starved machine were still blamed on its disk. Tasks sit out a slow disk for 15 s, and the p99 stayed over a second for just that long.

## What is left

A busy node that is short of CPU for another reason, such as a container's quota or another program, is not noticed. Nor is a second starved machine among the first one's peers, or a full machine of one or two cores.
