# A removed node that was switched on enrolled itself again

**How it showed.** A machine that had been drained and removed was started with its old folder. It became a member again, and could be given replicas.

**Cause.** A node that the topology does not list asks to be added, and the catalog did not remember removed nodes. The node cannot decide this alone, because one that joined
after the backup from which a cluster was restored looks the same.

**Fix.** The catalog keeps the ids of removed nodes, and refuses to add them. The node then exits, and says that its machine needs an empty folder and a new id.

**Tests.** `a_removed_node_that_is_switched_on_cannot_enrol_itself_again` in `controller/tests/controller/shards.rs`, and `tagline/tests/control/replaced_peers.rs`.

**Cost.** The catalog grows by one id for each removed node, and has a new format.

A removed node learns of its removal only from a node that it knows. If all of those have been replaced, it stays out, but runs on alone until it is stopped.
