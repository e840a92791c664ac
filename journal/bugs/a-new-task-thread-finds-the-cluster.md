# A task thread that knew only dead addresses never ran its tasks, while its worker counted as up

**How it showed.** In `a-new-task-thread-finds-the-cluster`, the one node on a worker's command line is gone when the worker starts another thread, whose tasks then never ran.
A worker was lost in the same way after a restore, if every node that it knew had been added after the backup.

**Cause.** Each thread has a session of its own. It began with the addresses on the command line, and afterwards asked only the nodes of its last topology.

**Fix.** All sessions of a process note in one list where they have seen the control shard, and the last 64 addresses are kept (`log/src/net/address_book.rs`). A new session asks
all of them and those on the command line. So does one whose work has waited for two seconds, or a worker that has had no controller for as long (`client/discovery.rs`).

Another history is believed only once most replicas of its control shard give it, while most of the session's own are out of reach. A first version went by single nodes.
One node that had been left running through a restore could then draw a worker away during an outage of the control shard, and keep it from the restored cluster for good.

**Tests.** `server/tests/cluster/rediscovery.rs`, and the tests of strangers and of undone histories in `client/router.rs`.

**Cost.** During an outage, each waiting session dials every known address once in two seconds.
