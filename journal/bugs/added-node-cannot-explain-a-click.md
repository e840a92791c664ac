# An added node could not explain a click

**Found by** the test of the operator's tools.

**How it showed.** A node that joined while the workers ran answered every `job explain` with 503.

**Cause.** The node summoned the task's thread, as any node does. But a session asked for a new topology only when its reads or writes failed, so it never learned the new node's address.

**Fix.** A thread that is summoned by a node which its topology lacks asks for a newer one (`Session::hear_of`).

**Tests.** `a_session_that_hears_of_an_unknown_node_asks_for_the_topology`, and the case of this name.
