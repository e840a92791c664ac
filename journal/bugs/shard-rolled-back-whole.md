# A shard all of whose replicas were rolled back served as if nothing were lost

**How it showed.** With every replica of one shard restored from a backup and the control shard left as it was, the shard took new records at the lost ones' offsets.
Only a task that had read those noticed.

**Cause.** Nothing outside a shard knew how far it had come.

**Fix.** The catalog keeps a *milestone* for each data shard: a committed entry, with the random id of its term. The leader's node offers a new one at the start of each
term, and every ten seconds while the shard is written to (`controller/src/agent/commit_points.rs`). The controller takes it only from a leader that has checked the last.
A leader whose log lacks the milestone refuses all calls, and `status` says so. `tagline node vouch` accepts the loss. It refuses from the moment of its election, since a call that it queued before applying its log would be carried out. A restore of all nodes from one backup takes the
catalog back too, so nothing stops.

If the control shard goes back too, so do the milestones. With seven nodes of which five were restored, 86 of 200 records were gone and `status` said nothing. So the first controller after a cold start asks
every listed node for the catalog that it has, or found on its disk, and takes the milestones of one that follows the log's (`controller/src/agent/rollback_check.rs`). A restore of all nodes leaves none: a node that
was added after the backup is not listed, and once the controller has begun its branch, the catalog on a disk of the undone history no longer follows the log's.

**Test.** `a_shard_that_is_rolled_back_with_the_control_shard_stops_if_another_node_remembers` and `a_shard_whose_replicas_are_all_rolled_back_stops_until_an_operator_accepts_the_loss` in `crates/tagline/tests/control/restores.rs`, and
`one_that_lacks_its_milestone_says_so_and_saves_nothing_until_an_operator_vouches` in `crates/sim/tests/simulator/histories.rs`.

**Cost.** One change to the catalog for each election, and for each busy shard every ten seconds. After a mixed restore, a shard that is older than the catalog needs an operator.
That includes a deliberate restore that leaves a listed node out. After a cold start with a silent node, the first controller begins a second later.

**What remains.** The loss itself cannot be undone. It goes unnoticed if it is less than about ten seconds of one term, or if the control shard was rolled back as far and no node remembers more
(`known_issue_a_shard_that_is_rolled_back_no_further_than_its_milestone_does_not_notice`).
A shard does not wait for the catalog, so it serves until its leader's node has read it.

**Why the rest has no fix.** In one run, all of a shard's replicas lose power at some moment. In another they go on, acknowledge a record, and are then restored to that moment. Their disks are the same, and they
must serve in the first run. So only something outside the shard that has heard of the record can stop the second.

- **The catalog** would have to hear of every record before it is acknowledged. Every write would then wait for the control shard, and stop with it. A shorter interval only narrows the gap, at the price of as many more changes to the catalog.
- **The client** has heard of it, but it has also heard of all that a deliberate restore undoes, and workers must be able to run on through such a restore.
- **Nodes that were not rolled back** are heeded only by the first controller, and for a minute. One that comes later looks like the disk of a history that was undone on purpose, which must not stop the cluster
  (`old-disk-from-before-a-restore`). The catalog's own lost changes, such as new streams, are not brought back, and only the controller's log tells of them.
