# After a record of the catalog that could not be decoded, nodes took the catalog before it for the current one

**How it showed.** By reading, and then in a test. A node passed over such a record, and ignored every later change because it did not follow from its version. It still showed that catalog
as the log's latest, even after a restart, while the controller went on confirming edits from its memory. The node would deny new streams, let removed users log in, and could tell its log
that a shard which exists [had never been made](a-new-shard-outlives-a-node.md). Only the old catalog was observed, and not these results.

**Cause.** Having read to the end of the tag counted as having every change.

**Fix.** From such a record to the next snapshot, a node takes no catalog from the log, and asks its peers every half second, as it does when it cannot reach the controller (`controller/src/agent/catalog_follower.rs`).
The controller's node has the current one.

**Tests.** `no_catalog_is_shown_between_an_undecodable_entry_and_the_next_snapshot` in that file fails without the fix.
`nodes_that_cannot_decode_a_record_of_the_catalog_get_later_edits_from_the_controller`, in `crates/tagline/tests/control/undecodable.rs`, failed if the peers were not asked.
The controller now [writes a snapshot at once](edits-after-an-undecodable-record.md), so that test no longer depends on them.

**Cost.** Until the next snapshot, nodes hear of an edit half a second later, or more in a large cluster. If every node restarts meanwhile, they route by their saved catalogs and logins wait,
as [without the control shard](full-stop-without-one-control-node.md). Until then there is also [no next controller](undecodable-record-stops-work.md).
