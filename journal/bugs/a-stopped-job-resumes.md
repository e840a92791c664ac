# A stopped job could be refused its restart for good

**How it showed.** In the case `a-stopped-job-resumes`, a client had made one of billing's outputs on 16 shards. After `job stop`, `job start` was refused, and only giving up the ledger was left. Other tests got there by an upgrade that renamed a stage, and by a shard that was added during planning.

**Cause.** `job start` planned an existing job afresh, and the controller demanded the old plan. Planning does not always arrive at it again.

**Fix.** An existing job is resumed from its stored plan. Only a start with other numbers of tasks or partitions is still planned, and is refused as before.

**Test.** The module `resuming`, in `crates/stream/tests/jobs/upgrades.rs`.

**Cost.** None. Tasks keep the names of their first plan, also after an upgrade that renames a stage.
