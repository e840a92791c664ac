# `deploy/cluster`, run without its state folder, broke the cluster

**How it showed.** In the case `deploy-without-its-state-breaks-the-cluster`, `start` was run from a place that had only the list of hosts. It replaced every certificate and dropped the cluster's id, so a node could not come back after a restart.

**Cause.** A missing state folder was taken for a first start.

**Fix.** Before it changes anything, the script reads each host's authority, and refuses if that is not its own. If its folder lacks the cluster's id, it takes that from the hosts' options.

**Test.** The case itself, which CI runs.

**Cost.** `start` and `restart` now need every listed host to answer before they touch any. To move a cluster to a new authority with the script, `/etc/tagline/tls` must first be deleted on each host.
