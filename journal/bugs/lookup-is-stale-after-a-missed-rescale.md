# A lookup was stale after a rescale that its node had missed

**Found by** an independent test of clients' histories, by a model that had not written the code. Its case is `lookup-is-stale-after-a-missed-rescale`.

**How it showed.** After a cut, a node answered with a count of 15, four seconds after a consumer had read 20.

**Cause.** Its old catalog named the old tasks' changelogs, which had been retired. A retired tag has no last slice. That was taken for an end of zero, which any copy has reached.

**Fix.** A read index that gives no end proves nothing, so the node asks by a query that commits. If that finds the tag retired, the lookup starts again with the node's latest catalog.

**Test.** Only the case shows it.

**Cost.** Lookups wait for a commit while a task has no marker on its present shard.
