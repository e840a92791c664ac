# A crowd must not swamp the control shard

**Decision.** In a cluster of over 64 nodes, a *crowd*, the control shard's machines are spared. Routine changes to the catalog share entries, followers send them, and other nodes make Kafka's surveys.
No caller gives up on those machines, or tries relays, for two seconds. Workers keep a connection ready to the next controller.

Figures are from single runs on virtual machines of one core. Their traffic goes through a tunnel on that core, and their processors vary. Such a machine is full at about 5,000 packets a second each way, when its host
counts a third of its time as withheld. Latencies are p50 / p99 in ms.

## The problem

[Among 250 such machines](no-mesh.md#on-250-machines), the controller's was saturated when all workers joined or it failed over, and the loss of its rack delayed charges by 14 s.

## The first guess: the catalog

Each node and worker that joins, and each shard's milestone, was an entry that the leader pushed to every node. At 1,000 nodes, milestones alone would be 33,000 pushes a second. So we did this first.

| change | by arithmetic, at 1,000 nodes |
| --- | --- |
| Joins and milestones wait up to 4 ms for each node, and at most 2 s, to share an entry (`controller/src/catalog_writer.rs`). | 500 pushes a second. In the controller's tests, 200 workers that join in turn make at most 5 entries. |
| Nodes read the catalog from followers (`Source::Crowd`). | None of those is the controller's. |
| A new controller does not call back a process that the catalog lists. | 1,000 fewer connections at a failover. |
| Workers get the topology from any node, and call on the control shard's replicas in turn. | 40 MB less from the controller at each change. |

Moves of replicas were gathered too, until a test showed that this delayed repairs. A `push_interval` was not used, since it allows at most 100 ms.

With that, and the default of 128 shards, 250 machines had the job running 42 s after `init` began. At 250,000 events/s the first minute had **11 / 95**, where 100,000 had had 32 / 110 to 285.
**But the loss of the controller's rack was no better: charges waited 19 s.** Every answer was right.

## The real cause: dialling

The control shard had a new leader at once. That node then took 11 s to become the controller, since three of the four replicas were saturated, with packets of 70 bytes on average.

- A call that is not answered in 50 ms is raced against three relays, each of which dials the same machine. The logs had 5,146 such relayed connections, nearly all to the control shard's five nodes.
- A session hangs up after 320 ms, and dials again. The listen backlog was also only 128.
- During the election, followers ended the catalog's readers, which all went on to another replica.
- Two of those replicas made Kafka's surveys, for clients that now asked every 20 ms. When they were slow, brokers turned to the other two, which each dialled all nodes.
- The saturated leader called its disk slow and handed over, and the crowd followed it. That happened twice, and each time it was handed back.

| option | verdict |
| --- | --- |
| More cores for those five nodes | It is what the sizing guide advised, and only moves the limit. |
| Nodes that each watch some workers | It would also take the beats away, but [needs a second level of failover](controller-at-scale.md#beats). Not built. |
| **Callers that do not multiply** | Built. A crowded node gets 2 s to answer and 2.5 s before any relay. Nodes spread their calls over 6 ms for each node. Readers stay with their follower. Each worker asks the next replica something every 4 s, so a failover needs no new connection from it. |
| **Surveyors that are not control replicas** | Built. They are the last founders, on different racks, and ask for leaders at most 1,000 times a second. |

A full machine of one or two cores also keeps the control shard unless its disk hangs. These changes were not measured apart.

## On 497 machines

No more than 500 machines were to be had, so **1,000 were not tried**. These runs had ten racks, and 250,000 events/s from two franz-go producers with the advised timeouts. Every answer was right in both.

| | 250 machines, after the first guess | 497, with all changes (`8e06e756`) | goal |
| --- | --- | --- | --- |
| From `init` until the job runs | 42 s | 44 s | 60 s: met |
| The minute before the fault | 11 / 95 | 26 / 109 | p99 150: met |
| The controller's machine then, packets a second in and out | 6,400 | 8,800 | |
| The controller's rack goes dark | 25 machines | 50 machines | |
| The control shard has a leader | at once, and four more in 30 s | at once, and the same for the next minute | |
| It is the controller after | 11 s | 4.6 s | |
| The longest wait | 19 s | **12 s** | 1 s: **missed** |
| Relayed connections in the whole run | 5,146 | 104 | |

The two medians differ mostly by the clocks of the load's machines, we think, since the first is below what three commits take.

## What stands in the way

- **The new controller's core is still full for ten seconds,** at 4,000 packets a second in and 5,000 out. Its log's thread and its controller each got a twentieth of it. It took about 600 new connections. Who made them was not traced.
- **Late first beats lengthen its patience,** here to 6.2 s. So the dead were found only by [the roll call](detecting-once.md), 3.4 to 5.3 s after it took office. That needs the new leaders' beats, which now wait their turn like any other.
- **Beats nearly fill that core at 500 machines,** by the count above. Once, with no fault, the control shard changed leaders five times in seven seconds. Charges did not notice. At 1,000 there would be about half as many beats again.
- The start also took three leaders, and workers were given up by the hundred while they joined.
- Each replica of the control shard keeps about 3,000 connections from the start, because a session never closes one that has carried a call.

So a large cluster should still give those five nodes several cores. A standby that claims its task without the controller would take all of this off a click's path.

## Letting new leaders call first gained nothing

**The question for separate machines:** among 250, does a failover get shorter if nodes whose leads have changed call first, and all others wait until the controller has had time to start?
[The patch](new-leaders-call-first.patch) does that, on `182dfa4d`. These are one run each of 35 s, in turn on the same 250 machines, with the same load and a dark rack of 25. Every answer was right.

| | the job ran after | each second's p99 before the fault | the longest wait | the worst second's p99 |
| --- | --- | --- | --- | --- |
| `8e06e756` | 55 s | 83 to 333 | **5.9 s** | 3.5 s |
| With the patch | 24 s | 152 to 331 | 5.8 s | 5.3 s |

So the patch was not kept. The builds also differ by half an hour of other changes, and one start says little. The first row does show what sparing the control shard gained at this size: 19 s became 5.9, on other machines.
These machines missed a p99 of 150 ms in many seconds before the fault.

## Tracing a failover

**The question:** what do the control shard's machines do for each worker, and who made those 600 connections? [`bench/machines/rehearse`](../bench/machines/rehearse) ran 130 machines as network namespaces, with three machines
to a shard as among 497. We sorted every packet of those five machines by its first message. The machine was busy with other work, so trust the counts.

| what the trace showed | by arithmetic, among 497 | now |
| --- | --- | --- |
| **A beat costs three packets.** The controller keeps it for longer than the kernel delays its acknowledgement. | 2,300 beats a second, which with the nodes' beats were the 8,800 packets of a machine that is full at 10,000. | In a crowd, the workers that run tasks beat 640 times a second in all. Spares beat once in 4 ms for each machine, up to 4 s. That makes 810 beats. |
| **A new controller took every spare for busy at first,** and slowed it down over four seconds. | 4,500 beats a second, just after the election. | A spare's first beat is kept as long as its others. |
| **It gave a ledger to its own machine.** Large tasks were dealt to the least loaded workers, and the control shard's have no load. That ledger dialled every replica of every first-stage shard. | 370 connections. With the next row, these are probably the 600. | The control shard's machines get no tasks. A large task goes to its next leader's machine if that is idle, and so need not move again. A task dials followers one at a time. |
| It dialled every leader at once, for its policy and for the age clock, and soon each node that had not had its turn yet. | 164 connections, and those to relays. | These wait until the nodes have had their turns. |
| **Every node read the schema registry from the leader.** So all were told of the election at once, subscribed before the new leader could serve, tried another replica, and came back. | About ten packets for each node, and more the slower the leader is. | They read from followers, as they do the catalog. |
| A worker without a controller beat again every 500 ms. After a second it also dialled a new node twice a second for the topology, and nodes asked their peers for the catalog. | Over 1,000 new connections a second, between machines that had never spoken. | A beat is kept for as long as a spare's. Those wider searches begin only if no replica has answered for seconds. |
| The dead were given up in three steps, as their successors' turns to beat came. | Up to 3 s. | The last controller's rack is given up as soon as two thirds of the other workers have called, and none from there. New leaders do not wait for their turn. |

A slow spare would notice a lost controller late, so it pings the next replica, which then announces its election. Spares' long beats wait for format 23, since an older worker would take them for a failure.

One rehearsal of 497 machines on an idle one of 32 cores, at 2,000 events/s and with the control shard's machines held to 5,000 packets a second each way, had **a longest wait of 1.7 s**. Every answer was right.
The controller's machine had 1,850 packets a second in and 2,300 out before the fault. Its successor had 2,000 and 2,800 in the first second, and at most 4,000 and 4,300 three to four seconds later, when it made its own calls.
The old code was not rehearsed at that size. Namespaces have no tunnels and no cost for a packet, so only separate machines can confirm this.

**What it costs.** A frozen worker is noticed up to 100 ms later among 128 tasks, 160 ms among 164, and 300 ms among 331 or more. `status` shows it as up for longer. After a failover, age stands still and edits wait for 6 ms for each node.

**Not built:** a standby that claims its task without the controller. A task with little state has no standby, claims would need a second issuer, and a dead task's only witness would be its shard's new leader.

## On 497 machines again

**The question:** does a failover on separate machines take under 3 s, as the rehearsal did? One run of `d72bfb5f`, with 250,000 events/s for 100 s and the present advice for clients, **missed that with 5.1 s**, where it had been 12.
Every answer was right, the latency was 19 / 82 ms, and the job ran 23 s after `tagline init`. The machines' traffic passed tunnels, and their processors vary.

The rack of 50 did not go dark at once, since the fault took seconds to reach all machines. So the controller changed four times. These times are from the nodes' own clocks.

| seconds after the first charge that waited | what happened |
| --- | --- |
| -2 to 0 | Another node was elected, and handed the control shard back to its preferred leader, which it could still reach. |
| 1 to 1.5 | That controller was losing its links, and gave up workers that it no longer heard. 62 tasks were taken over in the next second. |
| 2 | A third node was the controller. It handed over to a more preferred one at 3.6 s, before it had given anybody up. |
| 4.2 | That one gave up the dark rack's workers. |

So the last handover cost about two seconds. A new controller should give up the dead before it hands over, which is not built. A thousand machines were not tried.
