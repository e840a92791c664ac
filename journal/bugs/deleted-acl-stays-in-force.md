# A deleted ACL stayed in force

**Found by** an independent test of a secured cluster, by a model that had not written the code. Its case is `deleted-acl-stays-in-force`.

**How it showed.** DeleteAcls reported success with no matches just after CreateAcls at another node, in 30 of 600 pairs. The user kept the right.

**Cause.** The filter was matched against the node's own copy of the catalog.

**Fix.** DeleteAcls, DescribeAcls and CreateAcls's check for implied rights use a `ConfirmedCatalog`. The node asks the control shard where the catalog's log ends, and reads that far. If it cannot, it answers `REQUEST_TIMED_OUT`.

**Test.** `a_node_that_cannot_confirm_its_catalog_denies_no_right_job_or_stream`, in `crates/tagline/tests/security/kafka.rs`.

**Cost.** ACLs cannot be listed through Kafka's API while the control shard is down.
