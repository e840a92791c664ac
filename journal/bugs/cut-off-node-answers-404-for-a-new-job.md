# A node that was cut off answered 404 for a new job

**Found by** an independent test of clients' histories, by a model that had not written the code. Its case is `cut-off-node-answers-404-for-a-new-job`.

**How it showed.** A lookup got 404 for an account whose charges a consumer had read.

**Cause.** The node denied the job by its own copy of the catalog.

**Fix.** Before the console denies a job, a table, a stream or a partition, it [confirms its catalog](deleted-acl-stays-in-force.md). If it cannot, it answers 503.

**Test.** `a_node_that_cannot_confirm_its_catalog_denies_no_right_job_or_stream`, in `crates/tagline/tests/security/kafka.rs`.
