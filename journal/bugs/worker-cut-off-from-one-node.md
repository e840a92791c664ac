# A worker that could not reach one leader kept its tasks, and the job stalled

**How it showed.** In `worker-cut-off-from-one-node`, a worker loses its link to one data shard's leader. Its tasks waited for ever, although another worker reached every node.

**Cause.** The worker beat and its threads turned, so the controller saw nothing wrong. The nodes reached each other, so no election replaced the leader.

**Fix.** A beat names the nodes that waiting work needs and that have been out of reach for two seconds. If the controller goes on hearing such a node for two more, it treats the
worker as draining until that reaches the node again (`control/src/controller/cut_workers.rs`). Nothing moves if every worker is cut off from some node.

**Tests.** `a_worker_that_cannot_reach_one_leader_loses_its_tasks_and_is_not_given_them_again` in `sim/tests/simulator/crowd.rs`, and `control/tests/controller/cuts.rs`.

**Cost.** The worker loses all of its tasks, including those that did not need the node. Beats and reports have a new field.

**What remains.** If every worker is cut off from one leader or another, the job stalls. Moving tasks cannot cure that, because a task after a shuffle reads from every shard.
The lead would have to move to a replica that the workers reach, which has not been tried. See
`known_issue_a_job_stalls_if_every_worker_is_cut_off_from_a_leader_that_its_peers_reach` in `sim/tests/simulator/crowd.rs`.
