# Every node leads, and none talks to all

**Decision.** A new cluster gets four shards a node up to 64 nodes, and one a node up to 128. A node that needs a second opinion asks a few fixed neighbours
(`controller/src/neighbours.rs`), and connections that fall out of use are closed.

Figures are single runs of processes on one 32-core machine that other work kept at a load of 30 to 70, unless they say otherwise. Trust the counts, and not the times.

## The problems

**Idle machines.** Tasks run beside their shard's leader, and 33 to 100 founders got 32 shards. On 100 machines, 24 ran all joins and 68 ran no task.

**A mesh.** At `746943f5`, 100 idle nodes had 254 sockets each. Pausing the control shard for 8 s took 48 nodes from 40 connections each to 136, which stayed.
250 nodes opened 2,575,890 connections, and had not settled after 190 s on six cores. There were five causes.

| cause | now |
| --- | --- |
| Every founder asked the same eight nodes, up to 100 times a second, and each answer has the topology. | Each asks eight at geometric distances, so each is asked by eight. |
| Once one had answered with a cluster, it asked all. | A founder whose disk the cluster names asks no more. One without a replica asks the control shard's nodes. A replaced disk still asks all, since it comes alone. |
| A node without a controller asked four further peers for the catalog every 50 to 500 ms. | It keeps to four, and replaces only one that does not answer. |
| After 3 s without a catalog, it asked all for their saved copies, every second. | Sixteen stand for all. Such a copy only routes clients. |
| No live connection was ever closed. | See below. |

## Which connections may be closed

| option | verdict |
| --- | --- |
| Any idle one of a client | A task learns of a restore from a broken connection, so each such close would have to count as one, and cost a marker from every task. Kafka's surveyors would also lose the connections that they keep ready. |
| **A client's, if it has carried only questions to a node** | Nothing that the log promised rests on those. A former controller keeps one to each leader. |
| Any idle one between nodes | Two followers of a quiet shard exchange nothing, and a closed connection starts an election. |
| **Between nodes, bulk ones, and live ones that share no shard** | Built. |

## How many shards

| option | verdict |
| --- | --- |
| Four a node at every size | Every ledger hears from every first-stage shard, and the busiest [waits 0.2 ms for each](cells-and-push-limits.md). |
| Two or three a node above 64 | A quarter are for later stages, so the busiest machine has the same share of the first stage as with one. |
| One a node at every size | At 1,000 nodes that wait would be 150 ms. |
| One a node up to 256 | Built first. It failed [on small machines](#on-250-machines). |
| **Four up to 64, one up to 128, and then no more until cells fit** | From 65 to 85 nodes, the first stage has fewer machines than at 64. Above 128, some machines run only standbys. |

## Result

| idle nodes | before | after |
| --- | --- | --- |
| Connections that 100 opened to start | 78,366, with 32 shards | 25,477, with 100 |
| The median's connections among 100 | 254 | 14 |
| The same among 50, with 200 shards | | 19 |
| The same among 48, after the control shard's pause | 136 | 7 |

Two hundred nodes with 200 shards got four cores of that machine, and had not settled after 70 s. They had opened 146,000 connections by then.
Whether that is starvation, only separate machines can say. **The question for them:** do 250 machines of one core start within a minute, hold few connections, and bill rightly through
the loss of a rack and of the controller? If so, do 1,000?

## On 250 machines

**They start and bill rightly, but one core is too little for the controller.** So 1,000 were not tried. These are single runs of `673fcdff` on virtual machines of one core, in ten racks.
Their traffic goes through a tunnel that uses that core, and the busiest lost a third of their time to their hosts. Such a machine was full at about 5,000 packets a second each way.

| | 250 shards | 81 shards | 81 shards, in format 21, which [relieves nobody for pauses](paused-machines.md) |
| --- | --- | --- | --- |
| `init` returned after | about 3 s | 5 s | 2.3 s |
| `wait` returned after | not in 90 s | not in 60 s | 36 s |
| The median idle node's connections | 19 | not counted | 15 |
| Billing at 100,000 events/s | No verdict had come 20 s after the load's end. The control shard kept changing leaders, and its five nodes were too busy to answer `status`. | not run | Every answer was right. |

In the first two runs, whichever node took the control shard was saturated by that, took itself for paused, and handed it on. That misfire has been fixed, but the runs were not repeated.
So the first run does not show how much is due to its 250 shards, which also put data on the control shard's nodes. The default of 128 shards for this size has not been run.

In the third run, the median charge took 32 ms, and each second's p99 was 110 to 285 ms. Then the controller's rack of 25 was cut off. Data shards had leaders within about a second, but **charges waited 14 s**.
The control shard took 7 s to elect a leader, which we put down to the timeouts that its earlier false alarms had lengthened. The new controller took 2 s to start, and 4 s to give up the workers.
Earlier, 250 workers that joined at once had kept the controller from answering for over 10 s, so that a first `job start` failed.

What still grows with the square of the cluster is the catalog. Each node and worker that joins changes it, and the control shard's leader pushes each change to every node. A `push_interval` on those reads, or reading from
its followers, is the next thing to try. Clients that hang up on a slow control node and dial again made 130 connections a second to it. A saturated control node also still calls its disk slow.
