# The console showed a removed user new records as a cut healed

**Found by** a review of the known issues (KI-31), and then shown by [`removed-user-reads-as-a-cut-heals`](../../tests/cases/removed-user-reads-as-a-cut-heals). All 8 answers had a record that was written after the removal had been confirmed.

**Cause.** A node that is cut off goes by its old users. The console checked the login at once, and then read as a member of the cluster, for up to ten seconds.

**Fix.** For a user who has logged in, the console confirms its catalog with the control shard before it reads, and checks the account again. Its list of streams already needed that shard.

**Cost.** On a secured cluster, the console shows no records while the control shard is down.

**What is left.** Lookups do not ask the control shard, since they must be quick and work without it. So one that waits at such a node can be answered as the cut heals. Twelve readers with `stream read --follow` got nothing in three runs.
But a connection lasts for half a second after its node hears of the removal, so we do not count on that.
