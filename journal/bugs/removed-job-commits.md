# A job's tasks could commit after its removal had been confirmed

**How it showed.** It was seen once, and has no script: workers that had been frozen committed 31 charges after `job remove` had returned.

**Cause.** A removed job's writers were retired by each shard's next round of retention, up to a second later, or whenever that leader heard of the removal.

**Fix.** The removal is confirmed only once every shard that the job's tasks have been on, or are being moved to, has retired them
([the design](../catalog.md#the-shards-refuse-an-old-catalog)).

**Tests.** `a_jobs_tasks_are_fenced_before_its_removal_is_confirmed` in `controller/tests/controller/policies.rs`. In `simulate retention` a client poses as the removed job's task.

**Cost.** A removal is not confirmed while one of those shards has no leader.

**What remains.** `job stop` fences nothing. A frozen worker may still commit results of a stopped job, which count once like any others.
