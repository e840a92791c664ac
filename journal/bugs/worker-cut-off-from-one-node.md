# A worker that could not reach one leader kept its tasks, and the job stalled

**How it showed.** In `worker-cut-off-from-one-node`, a worker loses its link to one data shard's leader. Its tasks waited for ever, although another worker reached every node.

**Cause.** The worker beat and its threads turned, so the controller saw nothing wrong. The nodes reached each other, so no election replaced the leader.

**Fix.** A beat names the nodes that waiting work needs and that have been out of reach for two seconds. If the controller goes on hearing such a node for two more, it treats the
worker as draining until that reaches the node again (`controller/src/disconnected_workers.rs`). No task moves if every worker is cut off from some node.

**Tests.** `a_worker_that_cannot_reach_one_leader_loses_its_tasks_and_is_not_given_them_again` in `sim/tests/simulator/large_cluster.rs`, and `controller/tests/controller/disconnected_workers.rs`.

**Cost.** The worker loses all of its tasks, including those that did not need the node. Beats and reports have a new field.

**A second fix.** If every worker was cut off from one leader or another, the job still stalled. Moving tasks cannot cure that, because a task after a shuffle reads from every shard.
Now, when every worker that could run a job is cut off, the controller shuns the node that most of them miss. It puts that node last in the order of each shard's replicas, so its leaders hand over,
and workers that miss only that node count as sound. That is repeated until some worker is left. One worker's word moves nothing, unless the cluster has no other. A node stays shunned until no worker
has missed it for a minute, so leaders do not follow a flapping link. The tests are `a_job_goes_on_if_every_worker_is_cut_off_from_a_leader_that_its_peers_reach` and two more in `cuts.rs`.
With both workers of the case above cut off, 48 of 100 clicks were charged within a minute before this fix, and all after it.
It costs an uneven spread of leaders meanwhile. A new controller does not know who was shunned, and may give leads back for the seconds that it takes to find out.

**A third fix.** Workers that are cut off from the controller's own node cannot tell it so. They do leave beats with the control shard's other replicas. So a controller that hears no worker while a job runs
asks those once a second (`controller/src/agent/requests.rs`). If workers have been looking for it there for four seconds, it shuns its own node, and another replica becomes the controller.
The tests are the case `workers-cut-off-from-the-controller` and `a_controller_that_workers_look_for_gives_up_its_leads_only_if_it_hears_none_of_them`. The simulator cannot move a controller.

**Since then,** [relays](../cut-links.md) have replaced the second and third fixes.
