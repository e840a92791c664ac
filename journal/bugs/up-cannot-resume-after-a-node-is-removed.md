# `up` could not resume after a node had been removed

**Found by** the independent test of a cluster's life cycle on 2027-01-08. Its case is `up-cannot-resume-after-a-node-is-removed`.

**How it showed.** It exited with the removed node's refusal, and no option resumed the cluster.

**Cause.** It started every node that the folder ever had, and gave up when one ended.

**Fix.** It notes a node that is refused as removed in `cluster.json`, and starts again without it.

**Test.** `up_resumes_without_a_first_node_that_has_been_removed`.
