# One disk from a history that a restore had undone replaced everything written since

**How it showed.** In `old-disk-from-before-a-restore`, all nodes are restored from Monday's backup and take records. One is then restored from Tuesday's, and
all 1,200 acknowledged records were lost. `added-node-returns-after-restore` does the like with a node that was added after the backup.

**Cause.** A restore makes terms, indexes and versions of the topology repeat. Logs were compared by term and index alone and topologies by version, so
the undone history looked newer.

**Fix.**

- A leader puts a random id in the first entry of its term, and appends nothing more until that has committed. So a term with two entries must be in every
  log that ends in it or later (`shard/term_history.rs`). Both sides check that in the poll with which every life of a replica begins. If the logs conflict, each
  treats the other as dead (`node/src/replica/rejoin/history_check.rs`). Nothing is copied over either, since it may be the majority that is wrong. Vouching does not let the
  outnumbered one in, and `status` says what to do.
- The ballot names the last entry whose slices may be on the disk beyond its checkpoint. The simulator showed the need: a disk from the middle of a copy
  had undone slices under a harmless log. Such a replica now serves nothing until it has applied that entry, and is copied anew if the shard has another.
- Each process begins a *branch* of the topology when it first becomes the controller. A topology from another branch is never taken from a peer. A node whose
  own conflicts with the catalog's takes the catalog's, or exits if that would delete a replica. Nodes outside the topology are not heeded while any inside answers.

**Tests.** `crates/sim/tests/simulator/histories.rs`, the unit tests of `shard/term_history.rs`, and `simulate restore`.

**Cost.** A new leader's first append waits for one more commit. A checkpoint grows by about ten bytes a term, for the last 4,096. Entries, ballots, polls and
the topology have new formats. While a refused replica runs, its shard is as with a dead node.

**What remains.** A later disk that starts before the restored shard has gone on is taken for the best log, as in any mixed restore
(`known_issue_a_later_disk_that_starts_together_with_the_restored_nodes_wins`). No rule can prevent that. Take replicas A, B and C, all backed up on Monday.

1. C stays off. A and B acknowledge records on Tuesday. B alone is restored from Monday's backup, and all three start.
2. C stays off, and A and B write the same. The operator restores Monday's backup in order to undo Tuesday, but A gets Tuesday's disk. All three start.

The disks and messages are the same in both. In the first, one disk of three was rolled back, so Tuesday's records must survive. So they do in the second too. Had C taken part on Tuesday, A could
know that a majority went back, but not whether on purpose, and keeping acknowledged records is the safer guess. None is lost, since the restored shard has acknowledged nothing yet. It is the restore that fails.

Entries that an undone
disk cannot show to have committed, at the end of a term that both histories share, are overwritten like any uncommitted tail. Histories that parted more than
4,096 terms or 256 branches ago may not be told apart.
