# A node that is alive but much worse than its peers gives up its leads

**Each node compares itself with its peers, ten times a second, and every message between nodes carries the figures.** One that is three times worse
than most of them in its syncs or its packet loss, or that alone has lost its Kafka clients, is *sick*. It hands over what it leads, no commit waits for it,
and the controller moves tasks off its machine. This one mechanism (`crates/node/src/health`) replaces the rule for a crawling disk, and
[probation](flapping.md#when-to-hand-back).

## The problem

A dead node was replaced in a third of a second, and a sick one never. The rule for disks needed a lag of 100 ms, so it missed the
[syncs of 10 to 50 ms](slow-seconds.md) that we had really seen. Nothing noticed packet loss. And a node that its peers could reach but its clients could not
kept its leads for good, so not even the clients' timeouts freed them.

## Options

**Who judges.**

1. *The controller, from what nodes report.* It sees all nodes, but beats come twice a second, and the controller may be on the sick node. Not built.
2. *Each replica, as before.* A shard sees its own commits, but cannot tell a slow disk from a slow follower, and each of a node's shards must find out anew.
3. *The node itself, from its peers' figures.* It costs five bytes on a message and no packets. It trusts a sick node to say so, which is safe, because one that is too
   sick to say anything loses its leads by election. Built.

**How a slow disk is seen.** We first timed how long a write waits until it is durable. In the simulator, with 150 ms added to every node's syncs, one node's queue grew to 3 s, three times its peers', and it
was found sick. So the figure is now the time of one sync, whatever waits behind it. That was not enough: the simulator's tiny store held that node's writes back for seconds while it saved a checkpoint. So where the
peers are slow too, a node must be thirty times worse.

The same runs showed a sick leader trying to hand over five times a second, and pausing its appends each time, because its proposals took longer to drain than a handover may. It now waits 120 ms for them, and then
leaves them in doubt.

**How loss is seen.**

1. *By delays between nodes.* On a busy link TCP repairs a loss within a round trip, and the pain is on the clients' sparse connections. Not built.
2. *By the machine's counters in `/proc/net/snmp`.* With three nodes, a healthy one sends a good part of its packets to the lossy one, so the two differ by little. Not built.
3. *By each connection's counters,* leaving out the worse half of the links. A healthy node then shows no loss at all. Built. The kernel is asked through `sock_diag`, which
   needs no unsafe code. Segments that were sent again needlessly are subtracted, and each end tells the other what it has lost, so loss in one direction shows too.

With 1% loss on all nodes, one of three still hands over once in the simulator. We asked for more losses, had the figure that a node tells its peers fall slowly, and made loss stand out for 0.6 s
and not 0.3. We kept the last two, but none cured it. Only then did we print the counts: in the first 0.8 s the node's two links had lost about ten packets each, and the third link none of over 300. That is chance, and
nothing can tell it from one lossy node within a second. The test then allowed that one handover. It no longer does: [probes](proving-loss.md) can tell.

**How lost clients are seen.** Silence alone will not do, since producers come and go. The sign is an answer that TCP has timed out on, with no request from anyone since, while a
peer is serving. Only a request ends it. If the node took its leads back on trial, clients that cannot even connect would leave no trace.

**Tasks.** A worker on a lossy machine is treated as if it were being drained. For a slow disk that waits 15 s, because tasks hardly use the disk and moving them reads all their state.
Nothing moves if half of the workers are on sick machines.

## Result

`bench/faults`: five network namespaces with a node and a worker each, 50,000 events/s through franz-go with [the advised timeouts](../docs/kafka.md#settings-for-quick-failover), a fault of
10 s, one to three runs each. The folders were in memory, and a preloaded library added the syncs' time. Other work kept the machine's load between 30 and 65 on 32 cores, so a second's p99 was 10 to
200 ms with no fault. Read the differences, and not the figures. Every answer was right.

| fault | before: p99 of each second while it lasted | after: p99 of its first second | and of the others | nodes found sick |
| --- | --- | --- | --- | --- |
| syncs take 10 to 50 ms | 196 to 270 ms | 228; 272 | 31 to 138 | 1 |
| 2% loss, both ways | 139 to 412, but for one second | 234; 167; 204 | 21 to 123, and once 152 | 1 |
| 2% loss, inward only | not run | 210 | 26 to 75 | 1 |
| syncs stop | 541 in the first second | 313 | 11 to 19 | 1 |
| all disks are slow | not run | 483; 420 | 342 to 541 | 0 |
| all links lose 2% | not run | 217; 237 | 216 to 412 | 0 |

The runs were made as the work went on, and all before loss had to stand out for 0.6 s. Those for disks were also before the rule of thirty times. The final code was run only at a load of 80 to 125,
where seconds with no fault had a p99 of up to 950 ms, so its latency was not measured. It found the lossy node in both of two runs, and the slow disk in only one of three. In the others, we suppose that the starved peers' syncs counted as slow too.

In the simulator (`tests/simulator/degraded_nodes.rs`), a node whose syncs take 10 or 50 ms more loses its lead within a second, and one that loses 2% of its packets within 1.5 s. The older
scenarios of a replica that stalls whenever it leads pass unchanged.

## What it does not do

- A machine that has a worker and no log node is not judged.
- A node that clients stop reaching while it owes them nothing keeps its leads, unless a waiting fetch is answered within six seconds. So does one behind a proxy, which acknowledges for the client.
- A node that is slow for lack of CPU shows only if that delays its syncs, or costs it its leads.
- The thresholds (three times, 8 ms, 0.5%) were reasoned, not raced, and have not met real disks on separate machines.

## A busy node is not a degraded one

Twelve machines were offered 12,000,000 events/s and took 6,600,000. Five nodes then found themselves worse than their peers, and handed over their leads. That relieves nothing, since a follower writes the same bytes.

A node that has written 64 MiB/s or more is now not found degraded for long syncs or lost packets (`node/src/health/load.rs`). A broken disk or link does not let that much through. A large sync counts for up to 0.8 s afterwards.
At first there was no such limit, and the test showed that a disk which stopped under load was then found seconds late.

| other option | why not |
| --- | --- |
| Compare the time for each byte | A disk whose every sync takes 50 ms gathers larger batches, and so looks like one that is at its bandwidth. |
| Excuse a node while its shards answer *busy* | A leader that really loses packets answers that too. |

The cost is that a disk with slow syncs keeps its leads for as long as it still takes 64 MiB/s. The threshold is an estimate. The rule is tested in the simulator, and the overload has not been repeated on real machines.
