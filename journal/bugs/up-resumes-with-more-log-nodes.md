# `up` could fail when it resumed a cluster with more log nodes

**How it showed.** The case `up-resumes-with-more-log-nodes` resumes three nodes with `--log-nodes 5`. About one time in twelve, `up` ended with a new node's "connection refused".

**Cause.** `up` started all nodes at once, and a node with `--join` and an empty folder gives up if nothing listens at any of its addresses.

**Fix.** `up` starts the founders, waits until the first listens, and then starts the others. It does not wait for a controller, since the control shard may need the later nodes.

**Test.** The case, which makes 60 tries. The race is between two processes' starts, so it has no smaller test.

**Cost.** `up` with added nodes gets ready some tens of milliseconds later.
