# `deploy/cluster start` never finished when it replaced a lost machine

**How it showed.** In the case `deploy-cannot-replace-a-dead-machine`, the documented steps left the script waiting long after the replicas were rebuilt.

**Cause.** It ended with `tagline wait`, which waits for the lost node until that is removed, and the removal is the next step.

**Fix.** Once as many processes are up as the list has, the script notes any that are down and returns. Otherwise it waits for rest as before.

**Test.** The case itself, which CI runs.

**Cost.** In that situation the script returns before the replicas are rebuilt. `tagline remove` is refused until they are.
