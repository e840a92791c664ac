# A node with an old catalog trimmed records by a retention that had been raised

**How it showed.** A stream's retention was raised and confirmed, and records were written. A node that had been paused, or had one link down,
then trimmed them by the old retention, through the shard's new leader. The cases are `raised-retention-is-ignored`,
`a-paused-node-keeps-to-a-longer-retention` and `paused-node-trims-by-old-retention`.

**Cause.** Each node worked out trims from its own copy of the catalog, which could be of any age, and a shard carried out any trim.

**Fix.** A shard keeps the version of the last *policy* that it was given, and refuses retention's trims if they follow from an older catalog.
The controller confirms a higher limit only once the stream's shards have taken a policy that includes it. A new job's inputs go the same way, since a
node that does not know of the job would not spare them. A node leaves a partition alone unless its catalog puts that on the shard.
[The design](../catalog.md#the-shards-refuse-an-old-catalog) has the rest.

**Tests.** `simulate retention` runs the real controller and the real trimmers under all faults, and its checker finds a planted shard that trims by any
catalog (`sim/tests/simulator/retention.rs`). `controller/tests/controller/policies.rs` and `log/src/shard/tests.rs` have the rules one by one.

**Cost.** Such an edit takes three commits in place of one, and cannot be confirmed while one of the stream's shards has no leader. A leader whose catalog is older
than its shard's policy trims nothing until it has caught up. The shard's state, the catalog and both protocols have new fields or messages.

**What remains.** An edit that ends as "cannot be confirmed" is in the catalog at once, but the old limit may apply until the shard has taken the policy. `stream describe` used to show the new limit as if it were in force, and now marks it as unconfirmed (`crates/tagline/src/commands/stream/mod.rs` has the test). Kafka's `DescribeConfigs` has no place for such a mark. So it waits up to 5 s for the shard, and then gives `REQUEST_TIMED_OUT` for that topic (`a_raised_limit_is_not_shown_while_a_shard_may_still_delete_by_the_old_one`).
At first it decided by the node's own catalog whether to wait, and so could fail at once, as an independent test showed with the case `describe-configs-times-out-at-once`.
The deletion itself cannot be prevented: a shard that the news has not reached cannot tell that there is any, and the edit's author was told that it is not confirmed.

`paused-node-trims-by-old-retention` now gets to its fifth pause of one node, after which that node is kept from the lead for 32 s ([flapping](../flapping.md)).
The script waited only 20 s for the cluster to come to rest, so it now waits for 60.
