# One death is detected once

**Decision.** Followers campaign in order of preference. A new controller gives up the workers of a machine whose node Raft has replaced, without a timeout of its own.
A new read, query or fence leaves a silent node as soon as another replica proves quicker.

Figures are from eight network namespaces in four racks, at 5,000 events/s, on one machine that other work kept at a load of about 60. A *dark* rack closes no connection.

## The problem

At `746943f5`, shards had new leaders 313 ms after the controller's rack went dark, and tasks ran after 1,368 ms. Three timeouts came in a row. Followers waited 200 to 300 ms.
The new controller gave workers 600 ms. Then 6 of 24 replays took 329 to 371 ms, where the others took at most 63, because they began at a dead follower.

Besides, either follower could win, and the less preferred one handed over 1.5 s later. Its hint to Kafka clients named the first other replica, which was the dead one. That cost one producer 3.4 s.

## The controller

| option | verdict |
| --- | --- |
| The control shard's followers hear beats too | It needs no grace at all, but makes five times the beats for ever, on machines that also hold data. |
| A shorter grace once most workers have called | It is one signal, and a loaded machine gives it falsely. Killing a controller would move tasks. |
| New leaders report whom they replaced | It needs a new field, and the shards that a node leads already say the same. |
| **A replaced node, on a machine from which nobody has called** | Built (`controller/src/roll_call.rs`). On a single machine it never fires. A worker without a node beside it gets the old 600 ms. |

Nodes now beat as soon as their leads change, and stop waiting for an old controller once their client has heard of a new one.
Placement also waited 200 ms for workers to gather, which a finished roll call makes needless.

At first the roll call's 150 ms began when the controller had read the catalog, 50 ms after its election. Tasks ran after 564 to 616 ms. They now count from the election, since workers began to search by then.
In three runs at a load of 96, tasks then ran 238, 297 and 584 ms after the last election, where the median charge took 40, 67 and 143 ms.

## The client

| option | verdict |
| --- | --- |
| Go to the next replica after 20 ms without data | With slow disks, or far nodes, a replay would go round for ever. |
| Read from two, and keep the first | It doubles the reads of a stampede. |
| Hang up sooner | Appends would be left in doubt, and every task would check for a restore. |
| **Ping the node, then another, and move if only the second answers** | Built (`log/src/client/hedges.rs`). A node that answers within 10 ms costs no message. |

It covers fences and queries too, because a worker that has never used a shard takes its dead preferred replica for the leader. Appends still wait for their 320 ms, which pass during the election.

## Elections and hints

The first survivor in order of preference campaigns after 220 ms of silence, and each further one 30 ms later. A repeated election is still random. A leader that steps down
records whom it voted for, or else the most preferred of the peers that it heard last, and its hints name that node.

The new timing made `a_follower_that_copies_many_shards_at_once_keeps_the_room_that_trims_need` fail, and one of eight other seeds of its script. With 32 shards, logging their new states took more than
the follower's reserve. The store now counts its manifest's size as room that is spoken for. None of 24 seeds is stuck since, but in two under 8 KB were left.

## Standbys

Where every node leads, standbys went to the least loaded workers, and read from any follower. After a failover, their tasks had to move again, to the new leaders' machines.
A standby now goes beside its shard's next leader, and reads from that node. The exception is a machine that would then inherit more from one worker than it may carry, as in a cluster of three.

With eight machines, all 32 standbys were there. A dark rack's eight tasks ran again after 400 to 600 ms, each beside its new leader, and none moved in the next ten seconds.
The saving in bytes was lost in the noise of a loaded machine.

Standbys are still off by default, since each doubles its task's memory. One that keeps only indexes has not been built, and neither has a claim that does without the controller.
