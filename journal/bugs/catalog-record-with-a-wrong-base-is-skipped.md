# A catalog record that named a wrong version was skipped in silence

**Found by** [a review](../reviews/undecodable-records.md), by reading.

**How it showed.** If the base version of a record were damaged in memory, nodes would ignore it and every later edit until the next snapshot. A new controller would go on without them, so a removed user could return.

**Cause.** `Catalog::follow` passes over changes to any other version, as it must before the first snapshot.

**Fix.** After a snapshot, nodes, new controllers and backups treat such a record as [one that cannot be decoded](edits-after-an-undecodable-record.md), so the controller writes a snapshot at once.

**Test.** `changes_that_name_a_wrong_version_leave_a_gap` in `crates/controller/src/agent/catalog_follower.rs`.
