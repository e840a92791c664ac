# A restarted node acted on each old catalog as it replayed them

**How it showed.** In `restarted-node-denies-a-topic`, it told clients that an existing topic did not exist. In `removed-user-logs-in-at-a-restart`, it let in a user who had been removed.

**Cause.** A node reads the catalog from its oldest retained snapshot, and it showed every version on the way to its Kafka door and its logins.

**Fix.** It first asks the control shard where the catalog ends, and shows nothing before it has read that far (`controller/src/agent/catalog_follower.rs`). If it cannot reach the controller, it takes the
newest catalog of up to four peers, which show only such catalogs themselves, and leaves out any whose topology is of another history than its own. So clients still go on without the control shard. It now keeps asking its peers for as long as the controller
is out of reach. Before, a node with one link down kept its catalog, and its removed users, until the link was mended.

**Test.** `no_catalog_is_shown_before_the_read_has_come_to_where_the_log_ended` in that file.

**Cost.** A node's start takes one more commit on the control shard. While that shard is down, each node sends four small questions twice a second.

**What remains.** As in Kafka, a running node hears of a change a moment after it is confirmed, or after a pause has ended. A node that reaches no peer with a newer catalog keeps its own.
