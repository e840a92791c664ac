# A removed user keeps access at a node that is cut off

**Found by** reading, after [an earlier fix](restarted-node-denies-a-topic.md).

**How it showed.** It has not been run. A node that reaches no newer catalog goes on accepting a user who has been removed.

**Cause.** Logins use the node's own copy of the catalog.

**Not fixed.** Such a node sees just what it would if the control shard were down and nothing had changed. Logins, producers and consumers are promised to work then, so a lease on the catalog would break that promise. A node asks its peers for newer catalogs, so the user can write only to a shard whose majority is cut off as well.

**Test.** There is none.
