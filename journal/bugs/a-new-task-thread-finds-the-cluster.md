# A task thread that knew only dead addresses never ran its tasks, while its worker counted as up

**How it showed.** In `a-new-task-thread-finds-the-cluster`, the one node on a worker's command line is gone when the worker starts another thread, whose tasks then never ran.
A worker was lost in the same way after a restore, if every node that it knew had been added after the backup.

**Cause.** Each thread has a session of its own. It began with the addresses on the command line, and afterwards asked only the nodes of its last topology.

**Fix.** All sessions of a process note in one list where they have seen the control shard, and the last 64 addresses are kept (`log/src/net/address_book.rs`). A new session asks
all of them and those on the command line. So does one whose work has waited for two seconds, or a worker that has had no controller for as long (`net/discovery.rs`).
A node of another history is believed only while the session's own control shard is out of reach.

**Tests.** `log/tests/cluster/rediscovery.rs`, and `a_stranger_of_another_history_is_heard_only_while_the_control_shard_is_out_of_reach` in `client/router.rs`.

**Cost.** During an outage, each waiting session dials every known address once in two seconds.
