# A worker that could reach no node said that it was ready

**How it showed.** In `worker-without-a-cluster-is-ready`, every node was killed. A worker with tasks, and one that had never reached a node, both passed `/readyz`.

**Cause.** Readiness looked only at the phases of the worker's tasks. A task without its log still says that it runs, and a worker without tasks had nothing to fail on.

**Fix.** `/readyz` also asks the shards of the worker's tasks, or the control shard if it has none (`worker/src/process/reachability.rs`).

**Test.** `a_worker_without_its_cluster_is_alive_but_not_ready_whether_it_has_tasks_or_not` in `tagline/tests/control/monitoring.rs`.

**Cost.** A worker that is probed keeps one more session. A probe sends a query to each of those shards, at most once a second, which wakes an idle shard. A failing probe takes seconds.
