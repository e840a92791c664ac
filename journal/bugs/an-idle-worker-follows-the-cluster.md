# An idle worker lost its cluster when all the nodes were replaced

**How it showed.** In `an-idle-worker-follows-the-cluster`, every node is replaced while the job is stopped. When it was started again, no click was charged.

**Cause.** A session asks for the topology only when its work is kept waiting. The idle threads asked too late, when none of the nodes that they knew was left.

**Fix.** The controller sends a worker its duties again when the control shard moves, with the version of the topology, and the worker then fetches that.
Its threads find the cluster [where the worker has seen it](a-new-task-thread-finds-the-cluster.md).

**Tests.** `a_worker_learns_where_the_control_shard_has_gone_while_its_controller_stays` in `controller/tests/controller/worker_session.rs`, and `server/tests/cluster/rediscovery.rs`.

**Cost.** Every worker fetches the topology when a replica of the control shard moves, at most once a second. Duties have a new field.
